"""docs/transactions.md: READ COMMITTED validates what the statements after the first change of a
permanent table read. After nextval, pg_notify or a temporary table, it also validates what that
first change reads, so the commit gets a needless 40001. Release 0.4.0 and PostgreSQL 15 commit.

--control starts each transaction with SELECT 1.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """CREATE SEQUENCE report_ids; CREATE TABLE reports (total bigint);
CREATE TABLE hubs (id int PRIMARY KEY, stock int); INSERT INTO hubs VALUES (1, 0)"""
FIRST_STATEMENTS = (
    "SELECT nextval('report_ids')",
    "SELECT pg_notify('reports', '')",
    "CREATE TEMP TABLE staged ON COMMIT DROP AS SELECT 1",
)


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        reporter, depot = cluster.open_connection(0), cluster.open_connection(1)
        reporter.execute(SETUP)
        for statement in FIRST_STATEMENTS:
            reporter.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            reporter.execute("SELECT 1" if options.control else statement)
            reporter.execute("INSERT INTO reports SELECT sum(stock) FROM hubs")
            depot.execute("UPDATE hubs SET stock = stock + 1")
            try:
                reporter.execute("COMMIT")
            except psycopg.errors.SerializationFailure:
                failures.append(statement)
    if failures:
        raise BugFound(f"expected commits, got 40001 after {failures}")


run_reproduction(reproduce_bug)
