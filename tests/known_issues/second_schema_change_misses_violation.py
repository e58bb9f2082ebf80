"""TXN9: under READ COMMITTED, ADD CHECK after a schema change succeeds over a committed violation.

The first change keeps the snapshot. PostgreSQL gives 23514. Here only the COMMIT does. --control
uses an UPDATE instead of the first change.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    first_sql = "UPDATE notes SET id = 1" if options.control else "ALTER TABLE notes ADD body text"
    with start_cluster(options, "--writers", 1) as cluster:
        migrator, clerk = cluster.open_connection(), cluster.open_connection()
        clerk.execute("CREATE TABLE notes (id int); CREATE TABLE reports AS SELECT 100 AS cents")
        migrator.execute(f"BEGIN ISOLATION LEVEL READ COMMITTED; {first_sql}")
        clerk.execute("UPDATE reports SET cents = 873")
        with contextlib.suppress(
                psycopg.errors.CheckViolation, psycopg.errors.SerializationFailure):
            migrator.execute("ALTER TABLE reports ADD CHECK (cents < 500)")
            raise BugFound("expected 23514 or 40001 from ADD CHECK, but it succeeded")


run_reproduction(reproduce_bug)
