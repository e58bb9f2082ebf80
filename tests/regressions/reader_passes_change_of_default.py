"""TXN9: a READ COMMITTED transaction reads a table before and after a migration that has changed a
default or added an identity, and has updated the rows. In PostgreSQL 15 the ACCESS EXCLUSIVE lock
of that migration waits for the reader, so both reads return the same value.

--control sets NOT NULL instead, which gives the reader 40001.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """DROP TABLE IF EXISTS rates; CREATE TABLE rates (id int PRIMARY KEY, cents int);
INSERT INTO rates VALUES (1, 1)"""
CHANGES = ("cents SET DEFAULT 100", "id ADD GENERATED ALWAYS AS IDENTITY")


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        reader, migration = cluster.open_connection(0), cluster.open_connection(1)
        for change in ("cents SET NOT NULL",) if options.control else CHANGES:
            migration.execute(SETUP)
            reader.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            before = reader.execute("SELECT cents FROM rates").fetchone()[0]
            migration.execute(f"ALTER TABLE rates ALTER {change}; UPDATE rates SET cents = 100")
            try:
                after = reader.execute("SELECT cents FROM rates").fetchone()[0]
                reader.execute("COMMIT")
                if after != before:
                    failures.append(f"{change}: {before}, then {after}")
            except psycopg.errors.SerializationFailure:
                reader.execute("ROLLBACK")
    if failures:
        raise BugFound(f"expected equal reads or 40001, got {'; '.join(failures)}")


run_reproduction(reproduce_bug)
