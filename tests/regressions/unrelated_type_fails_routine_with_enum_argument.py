"""READ COMMITTED: an unrelated CREATE TYPE fails a read-only query whose function takes an enum.

An enum argument, or a row argument beside CREATE INDEX, cannot have changed. PostgreSQL
returns the result. --control commits each statement before the block.
"""
import argparse
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TYPE status AS ENUM ('open', 'done');
CREATE TABLE parcels AS SELECT 'open'::status AS state;
CREATE TABLE requests AS SELECT 1 AS id;
CREATE FUNCTION count_parcels(status) RETURNS bigint LANGUAGE sql AS
  'SELECT count(*) FROM parcels WHERE state = $1'
"""
# pg_sleep stands for the earlier rows of a long scan.
QUERY = "SELECT pg_sleep(1), count_parcels('open') FROM requests"
STATEMENTS = ["CREATE TYPE color AS ENUM ('red')", "CREATE DOMAIN weight AS int"]


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2) as cluster:
        report, migration = cluster.open_connection(0), cluster.open_connection(1)
        migration.execute(SCHEMA)
        for statement in STATEMENTS:
            timer = threading.Timer(0.3, migration.execute, [statement])
            timer.start()
            if options.control:
                timer.join()
            report.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            try:
                report.execute(QUERY)
            except psycopg.errors.SerializationFailure:
                failures.append(statement)
            report.execute("ROLLBACK")
            timer.join()
    if failures:
        raise BugFound(f"expected a result, got 40001 after each of {failures}")


run_reproduction(reproduce_bug)
