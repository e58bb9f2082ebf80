"""TXN3: a one-shot transaction gets 40001 at its first conflict, although quorate.max_retries is
100.

First, a one-shot transaction of the session outlasts a time slice and has one conflict, after which
the writer executes that session's one-shot transactions in buffered mode. The next one locks a row,
and then runs an UPDATE that matches no row of its snapshot, because another client has inserted the
row meanwhile.

Expected: it is re-executed and commits. --control omits the earlier transaction.
"""
import argparse
import concurrent.futures
import time
from typing import Any

import psycopg

from harness import BugFound, run_reproduction, start_cluster


def execute_concurrently(
    session: psycopg.Connection[Any], query: str, other: psycopg.Connection[Any], statement: str
) -> None:
    """Runs statement 0.3 s after the start of query."""
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        result = pool.submit(session.execute, query)
        time.sleep(0.3)
        other.execute(statement)
        result.result()


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--cache-mb", 64) as cluster:
        session, other = cluster.open_connection(), cluster.open_connection()
        session.execute(
            "CREATE TABLE parcels (id int PRIMARY KEY, scan_count int); CREATE TABLE holds (id int"
            " PRIMARY KEY); INSERT INTO parcels SELECT i, 0 FROM generate_series(1, 3000) i"
        )
        for hold_id in range(3):
            if not options.control:
                execute_concurrently(
                    session,
                    "UPDATE parcels SET scan_count = scan_count + 1; SELECT pg_sleep(0.6)",
                    other,
                    "UPDATE parcels SET scan_count = scan_count + 1 WHERE id = 1",
                )
            else:
                session = cluster.open_connection()
            try:
                execute_concurrently(
                    session,
                    (
                        "SELECT id FROM parcels WHERE id = 1 FOR UPDATE; SELECT pg_sleep(0.6); "
                        f"UPDATE holds SET id = id WHERE id = {hold_id}"
                    ),
                    other,
                    f"INSERT INTO holds VALUES ({hold_id})",
                )
            except psycopg.errors.SerializationFailure as error:
                raise BugFound(
                    f"expected a re-execution, got 40001: {error.diag.message_primary}"
                ) from None


run_reproduction(reproduce_bug)
