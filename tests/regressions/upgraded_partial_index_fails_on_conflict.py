"""After the upgrade, ON CONFLICT did not find a partial index on an array of a char(n) domain.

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
            row_counts = [connection.execute(UPSERT).rowcount for _ in range(2)]
        except psycopg.errors.InvalidColumnReference as error:
            raise BugFound(f"expected the upsert to succeed, got 42P10: {error}") from error
    if row_counts != [1, 0]:
        raise BugFound(f"expected the row counts [1, 0], got {row_counts}")


run_reproduction(reproduce_bug)
