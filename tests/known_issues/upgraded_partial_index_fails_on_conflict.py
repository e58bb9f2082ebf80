"""After the upgrade, ON CONFLICT does not find a partial index on an array of a char(n) domain.

The statement's literal now gets the domain's type modifier, and that of the old index does not.
The script creates the index with the cast that release 0.4.0 stored. --control omits that cast.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = "CREATE DOMAIN code AS char(3); CREATE TABLE routes (id int, codes code[])"
INDEX = "CREATE UNIQUE INDEX ON routes (id) WHERE codes @> '{DE}'"
UPSERT = "INSERT INTO routes VALUES (1, '{DE}') ON CONFLICT (id) WHERE codes @> '{DE}' DO NOTHING"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        connection.execute(INDEX if options.control else INDEX + "::bpchar[]")
        try:
            connection.execute(UPSERT)
        except psycopg.errors.InvalidColumnReference as error:
            raise BugFound(f"expected the upsert to succeed, got 42P10: {error}") from error


run_reproduction(reproduce_bug)
