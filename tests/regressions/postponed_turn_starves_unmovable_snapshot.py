"""A retry that waits for an advisory lock releases its reservation, but cannot move its snapshot.

A REPEATABLE READ transaction reads a busy row, takes a contended advisory lock, and updates another
busy row. The lock's other holders use no table. During the wait, a plain update passes the released
reservation, and the changed first read keeps the snapshot from moving. No fault is injected.

Expected: a prompt retry commits. Actual: none does. --control keeps the first row unchanged.
"""
import argparse
import contextlib
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster
from late_advisory_lock_outlasts_reservation import LOCK, UPDATE, execute_repeatedly

ATTEMPT_COUNT = 30
HOLD_SECONDS = 0.1


def hold_lock_repeatedly(connection: psycopg.Connection) -> None:
    while not connection.closed:
        with contextlib.suppress(psycopg.OperationalError), connection.transaction():
            connection.execute(LOCK)
            time.sleep(HOLD_SECONDS)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        connection = cluster.open_connection(0)
        connection.execute(
            "CREATE TABLE stock AS SELECT 0 AS quantity; CREATE TABLE rates AS SELECT 0 AS price"
        )
        for sql in [UPDATE] if options.control else [UPDATE, "UPDATE rates SET price = price + 1"]:
            threading.Thread(target=execute_repeatedly, args=(cluster.open_connection(1), sql),
                             daemon=True).start()
        threading.Thread(target=hold_lock_repeatedly, args=(cluster.open_connection(1),),
                         daemon=True).start()
        time.sleep(0.52)
        for attempt_number in range(1, ATTEMPT_COUNT + 1):
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                with connection.transaction():
                    for sql in ("SELECT price FROM rates", LOCK, UPDATE):
                        connection.execute(sql)
                    time.sleep(HOLD_SECONDS)
                print(f"attempt {attempt_number} committed")
                return
        raise BugFound(f"expected a retry to commit, got 40001 in all {ATTEMPT_COUNT} attempts")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
