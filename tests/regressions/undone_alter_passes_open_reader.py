"""TXN9: a query after an ALTER TABLE that ROLLBACK TO has undone passes an open reader.

PostgreSQL makes the ALTER wait for the reader, so the later query sees the reader's update. Here it
misses that update, sees a commit that the reader has missed, and nobody gets 40001. The session
then rolls back. --control omits the ROLLBACK TO.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE reports AS SELECT 1 AS id;
    CREATE TABLE counters AS SELECT 0 AS total;
    CREATE TABLE lines AS SELECT 0 AS cents"""
BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        reader, migrator, clerk = (cluster.open_connection() for _ in range(3))
        clerk.execute(SCHEMA)
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            reader.execute(BEGIN)
            reader.execute("SELECT id, total FROM reports, counters")
            clerk.execute("UPDATE counters SET total = 1")
            migrator.execute(f"{BEGIN}; SAVEPOINT start")
            migrator.execute("ALTER TABLE reports ADD COLUMN note text")
            reader.execute("UPDATE lines SET cents = 5")
            if not options.control:
                migrator.execute("ROLLBACK TO start")
            row = migrator.execute("SELECT total, cents FROM counters, lines").fetchone()
            migrator.execute("ROLLBACK")
            reader.execute("COMMIT")
            if row == (1, 0):
                raise BugFound("expected (1, 5) or 40001, got (1, 0)")


run_reproduction(reproduce_bug)
