"""A retry that needs two advisory locks loses in every attempt if it waits over 2 s for the second.

It takes both locks before its snapshot, but the timer releases lock 1 during the wait for lock 2.
Its own request for the busy lock 1 then waits, which releases lock 2, whose next holder changes the
row again. All sessions take the locks in one order.

Depends on timing. --control omits the other users of lock 1.
"""
import argparse
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, Cluster, run_reproduction, start_cluster
from psycopg import Connection, errors

ATTEMPT_COUNT = 7
SHORT_TRANSACTION = ("SELECT pg_advisory_xact_lock(1)", "SELECT pg_sleep(0.05)")
LONG_TRANSACTION = ("SELECT pg_advisory_xact_lock(2)", "SELECT pg_sleep(2.5)",
                    "UPDATE stock SET parcel_count = parcel_count + 1")
RETRIED_TRANSACTION = ("SELECT * FROM stock", "SELECT pg_advisory_xact_lock(1)",
                       "SELECT pg_advisory_xact_lock(2)", "UPDATE stock SET parcel_count = 0")


def try_transaction(connection: Connection, statements: tuple[str, ...]) -> bool:
    try:
        for statement in ("BEGIN", *statements, "COMMIT"):
            connection.execute(statement)
    except errors.SerializationFailure:
        connection.execute("ROLLBACK")
        return False
    return True


def repeat_transaction(
    cluster: Cluster, statements: tuple[str, ...], has_ended: threading.Event
) -> None:
    with cluster.open_connection() as connection:
        while not has_ended.is_set():
            try_transaction(connection, statements)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster, ThreadPoolExecutor(3) as executor:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE stock AS SELECT 0 AS parcel_count")
        has_ended = threading.Event()
        for statements in [LONG_TRANSACTION] + [SHORT_TRANSACTION] * (0 if options.control else 2):
            executor.submit(repeat_transaction, cluster, statements, has_ended)
        time.sleep(0.2)
        try:
            if not any(try_transaction(connection, RETRIED_TRANSACTION)
                       for _ in range(ATTEMPT_COUNT)):
                raise BugFound(f"expected a commit, got 40001 in {ATTEMPT_COUNT} attempts")
        finally:
            has_ended.set()


run_reproduction(reproduce_bug)
