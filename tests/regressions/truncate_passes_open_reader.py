"""Under READ COMMITTED, rows copied from a table outlast a reset that truncates it first.

One transaction logs a run, and copies staging into reports. Another truncates staging, and then
deletes all reports. In PostgreSQL, TRUNCATE waits for the reader, so every order leaves reports
empty. Here both commit, and the copied row stays. --control commits the copy before the reset.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """
    CREATE TABLE runs (id int PRIMARY KEY);
    CREATE TABLE staging (id int PRIMARY KEY);
    CREATE TABLE reports (id int PRIMARY KEY);
    INSERT INTO staging VALUES (1)"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        cluster.open_connection().execute(SETUP)
        reader, resetter = cluster.open_connection(0), cluster.open_connection(1)
        reader.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        reader.execute("INSERT INTO runs VALUES (1)")
        reader.execute("INSERT INTO reports SELECT id FROM staging")
        reader.execute("COMMIT" if options.control else "SELECT pg_sleep(0.3)")
        try:
            resetter.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            resetter.execute("TRUNCATE staging")
            resetter.execute("DELETE FROM reports")
            resetter.commit()
            reader.commit()
        except psycopg.errors.SerializationFailure:
            return
        if rows := cluster.open_connection().execute("TABLE reports").fetchall():
            raise BugFound(f"expected 40001 or no report, got two commits and {rows}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
