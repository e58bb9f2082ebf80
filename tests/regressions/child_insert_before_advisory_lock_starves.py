"""A transaction that inserts a child, takes an advisory lock and updates the parent never commits.

The only rival takes the same lock before it updates the parent. The foreign key check has read the
lost page, so the retry keeps its reservation while it waits for the lock, whose holder waits for
that reservation until it expires. No fault is injected.

Expected: a prompt retry commits. Actual: none does, and each blocks the parent for about 1 s.
--control omits the foreign key.
"""
import argparse
import contextlib
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster
from late_advisory_lock_outlasts_reservation import execute_repeatedly

ATTEMPT_COUNT = 15
LOCK = "SELECT pg_advisory_xact_lock(1)"
UPDATE = "UPDATE stock SET quantity = quantity + 1 WHERE id = 1"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        connection = cluster.open_connection(0)
        connection.execute(
            "CREATE TABLE stock (id int PRIMARY KEY, quantity int);"
            "INSERT INTO stock VALUES (1, 0);"
            f"CREATE TABLE movements (stock_id int {'' if options.control else 'REFERENCES stock'})"
        )
        connection.isolation_level = psycopg.IsolationLevel.READ_COMMITTED
        threading.Thread(target=execute_repeatedly, daemon=True,
                         args=(cluster.open_connection(1), f"{LOCK}; {UPDATE}")).start()
        lock_seconds = []
        for attempt_number in range(1, ATTEMPT_COUNT + 1):
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                with connection.transaction():
                    connection.execute("INSERT INTO movements VALUES (1)")
                    time.sleep(0.15)
                    start_time = time.monotonic()
                    connection.execute(LOCK)
                    lock_seconds.append(round(time.monotonic() - start_time, 1))
                    connection.execute(UPDATE)
                print(f"attempt {attempt_number} committed")
                return
        raise BugFound(f"expected a retry to commit, got 40001 in all {ATTEMPT_COUNT} attempts; "
                       f"the lock took {lock_seconds} s")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
