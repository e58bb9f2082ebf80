"""TXN9: after a query with a volatile function, ADD CHECK succeeds over a committed violation.

The function only reads, but its query counts as a write. PostgreSQL gives 23514, and 40001 would
be right too. Only the COMMIT fails. --control omits the function.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE reports (id int PRIMARY KEY, cents int); INSERT INTO reports VALUES (1, 100);
    CREATE TABLE counters AS SELECT 0 AS total;
    CREATE FUNCTION read_counter() RETURNS int LANGUAGE plpgsql
      AS 'BEGIN RETURN (SELECT total FROM counters); END'"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        migrator, clerk = cluster.open_connection(), cluster.open_connection()
        migrator.execute(SCHEMA)
        migrator.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        migrator.execute(f"SELECT id, {0 if options.control else 'read_counter()'} FROM reports")
        clerk.execute("UPDATE reports SET cents = 873")
        with contextlib.suppress(
                psycopg.errors.CheckViolation, psycopg.errors.SerializationFailure):
            migrator.execute("ALTER TABLE reports ADD CHECK (cents < 500)")
            raise BugFound("expected 23514 or 40001 from ADD CHECK, but it succeeded")


run_reproduction(reproduce_bug)
