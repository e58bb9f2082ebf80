"""P1, SCH1, SCH2, SCH6: an acknowledged one-shot READ COMMITTED transaction is lost after a
concurrent table rewrite.

No fault is injected. First, a one-shot transaction of the session outlasts a time slice and has one
conflict, after which the writer executes that session's one-shot transactions in buffered mode. The
session then sends `BEGIN ISOLATION LEVEL READ COMMITTED; SELECT ...; INSERT ...; COMMIT` as one
query, and another client changes the schema during the SELECT. The INSERT gets a new snapshot but
keeps the old catalog. It writes to the table's dropped tree, omits a new index, or ignores a new
constraint, and its commit is acknowledged.

Expected: an acknowledged row is found, and no row violates a constraint. --control uses REPEATABLE
READ.
"""
import argparse
import concurrent.futures
import time
from typing import Any

import psycopg

from harness import BugFound, run_reproduction, start_cluster

ROUND_COUNT = 3
# Schema change, query, and its expected result if the INSERT was acknowledged.
CASES = [
    ("ALTER TABLE {} ALTER amount TYPE numeric", "SELECT count(*) FROM {} WHERE id = 1", 1),
    ("CREATE INDEX ON {} (amount)", "SELECT count(*) FROM {} WHERE amount = 500", 1),
    ("ALTER TABLE {} ADD CHECK (amount < 100)", "SELECT count(*) FROM {} WHERE amount >= 100", 0),
]


def execute_concurrently(
    session: psycopg.Connection[Any], query: str, other: psycopg.Connection[Any], statement: str
) -> bool:
    """Runs statement 0.3 s after the start of query. Returns whether both were acknowledged."""
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        result = pool.submit(session.execute, query)
        time.sleep(0.3)
        try:
            other.execute(statement)
            result.result()
        except (
            psycopg.errors.SerializationFailure,
            psycopg.errors.CheckViolation,
            psycopg.errors.UndefinedObject,
        ):
            # 42704 "tree has been dropped" is the same bug, after the old tree has been freed.
            session.execute("ROLLBACK")
            return False
    return True


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--cache-mb", 64) as cluster:
        session, other = cluster.open_connection(), cluster.open_connection()
        session.execute(
            "CREATE TABLE parcels (id int PRIMARY KEY, scan_count int); "
            "INSERT INTO parcels SELECT i, 0 FROM generate_series(1, 3000) i"
        )
        level = "REPEATABLE READ" if options.control else "READ COMMITTED"
        failures = []
        for index, (schema_change, query, expected_count) in enumerate(CASES * ROUND_COUNT):
            table = f"invoices_{index}"
            session.execute(
                f"CREATE TABLE {table} (id int PRIMARY KEY, amount int); "
                f"INSERT INTO {table} VALUES (0, 0)"
            )
            execute_concurrently(
                session,
                "UPDATE parcels SET scan_count = scan_count + 1; SELECT pg_sleep(0.6)",
                other,
                "UPDATE parcels SET scan_count = scan_count + 1 WHERE id = 1",
            )
            is_acknowledged = execute_concurrently(
                session,
                (
                    f"BEGIN ISOLATION LEVEL {level}; SELECT pg_sleep(0.4); INSERT INTO"
                    f" {table} VALUES (1, 500); COMMIT"
                ),
                other,
                schema_change.format(table),
            )
            row_count = cluster.open_connection().execute(query.format(table)).fetchall()[0][0]
            if is_acknowledged and row_count != expected_count:
                failures.append(
                    f"after {schema_change.format(table)} and an acknowledged INSERT of (1, 500), "
                    f"{query.format(table)}: expected {expected_count}, got {row_count}"
                )
        if failures:
            raise BugFound("\n".join(failures))


run_reproduction(reproduce_bug)
