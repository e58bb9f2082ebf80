"""docs/transactions.md: after a write under READ COMMITTED, a GRANT on an unrelated table gives
40001 to each later query, even after ROLLBACK TO, and even to pg_advisory_unlock. Release 0.4.0 and
PostgreSQL 15 commit.

--control adds a column to that table instead.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        migration = cluster.open_connection(1)
        migration.execute("CREATE TABLE events (id int)")
        for mode in ("error", "wait"):
            worker = cluster.open_connection(0, options=f"-c quorate.on_conflict={mode}")
            table = f"unrelated_{mode}"
            migration.execute(f"CREATE TABLE {table} (id int)")
            worker.execute("SELECT pg_advisory_lock(1)")
            worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            worker.execute("INSERT INTO events VALUES (1)")
            if options.control:
                migration.execute(f"ALTER TABLE {table} ADD weight int")
            else:
                migration.execute(f"GRANT SELECT ON {table} TO PUBLIC")
            try:
                worker.execute("SELECT pg_advisory_unlock(1)")
                worker.execute("INSERT INTO events VALUES (2)")
                worker.execute("COMMIT")
            except psycopg.errors.SerializationFailure:
                failures.append(mode)
            worker.close()
    if failures:
        raise BugFound(f"expected commits, got 40001 with on_conflict in {failures}")


run_reproduction(reproduce_bug)
