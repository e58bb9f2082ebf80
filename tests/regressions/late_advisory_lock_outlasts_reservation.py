"""A retry that reads a table before its advisory lock never commits.

The lock's holder waits for the retry's page reservation, and the retry waits for the lock, until
the reservation expires. A plain writer then wins again. --control omits the read.
"""
import argparse
import contextlib
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ATTEMPT_COUNT = 8
LOCK = "SELECT pg_advisory_xact_lock(1)"
UPDATE = "UPDATE stock SET quantity = quantity + 1"


def execute_repeatedly(connection: psycopg.Connection, sql: str) -> None:
    while not connection.closed:
        with contextlib.suppress(psycopg.OperationalError):
            connection.execute(sql)
        time.sleep(0.02)


def reproduce_bug(options: argparse.Namespace, first_sql: str = "SELECT FROM rates") -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        connection = cluster.open_connection(0)
        connection.execute("CREATE TABLE stock AS SELECT 0 AS quantity; CREATE TABLE rates (n int)")
        connection.isolation_level = psycopg.IsolationLevel.READ_COMMITTED
        for sql in (UPDATE, f"{LOCK}; {UPDATE}"):
            threading.Thread(target=execute_repeatedly, args=(cluster.open_connection(1), sql),
                             daemon=True).start()
        lock_seconds = []
        for _ in range(ATTEMPT_COUNT):
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                with connection.transaction():
                    if not options.control:
                        connection.execute(first_sql)
                    time.sleep(0.1)
                    start_time = time.monotonic()
                    connection.execute(LOCK)
                    lock_seconds.append(round(time.monotonic() - start_time, 1))
                    connection.execute(UPDATE)
                    time.sleep(1.1)
                return
        raise BugFound(f"expected a retry to commit, got 40001 in all {ATTEMPT_COUNT} attempts; "
                       f"the lock took {lock_seconds} s")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
