"""A SERIALIZABLE transaction updates a busy row, and then waits over 1 s for a contended advisory
lock, while its session holds another one. Its retries lost too. --control takes the lock first.
"""
import argparse
import contextlib
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

LOCK = "SELECT pg_advisory_xact_lock(1)"
UPDATE = "UPDATE counters SET total = total + 1"


def check_retries(options: argparse.Namespace, hold_seconds: float, attempt_count: int) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        worker, holder = cluster.open_connection(0), cluster.open_connection(1)
        worker.execute("CREATE TABLE counters AS SELECT 0 AS total")
        worker.execute("SELECT pg_advisory_lock(2)")
        finished = threading.Event()

        def hold_lock() -> None:
            while not finished.is_set():
                with contextlib.suppress(psycopg.Error):
                    holder.execute("SELECT pg_advisory_lock(1)")
                    time.sleep(hold_seconds)
                    holder.execute(UPDATE)
                    holder.execute("SELECT pg_advisory_unlock(1)")

        threading.Thread(target=hold_lock, daemon=True).start()
        time.sleep(0.1)
        try:
            for _ in range(attempt_count):
                with contextlib.suppress(psycopg.errors.SerializationFailure):
                    with worker.transaction():
                        worker.execute("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")
                        for statement in (LOCK, UPDATE) if options.control else (UPDATE, LOCK):
                            worker.execute(statement)
                    return
        finally:
            finished.set()
    raise BugFound(f"expected a commit, got 40001 in all {attempt_count} attempts")


def reproduce_bug(options: argparse.Namespace) -> None:
    check_retries(options, hold_seconds=1.5, attempt_count=5)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
