"""A SERIALIZABLE transaction updates a busy row, and then waits over 2 s for a contended advisory
lock, while its session holds another one. Its retries lose too. --control takes the lock first.

Depends on timing.
"""
import argparse
import contextlib
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ATTEMPT_COUNT = 4
HOLD_SECONDS = 3
LOCK = "SELECT pg_advisory_xact_lock(1)"
UPDATE = "UPDATE counters SET total = total + 1"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        worker, holder = cluster.open_connection(0), cluster.open_connection(1)
        worker.execute("CREATE TABLE counters AS SELECT 0 AS total")
        worker.execute("SELECT pg_advisory_lock(2)")
        finished = threading.Event()

        def hold_lock() -> None:
            while not finished.is_set():
                with contextlib.suppress(psycopg.Error):
                    holder.execute("SELECT pg_advisory_lock(1)")
                    time.sleep(HOLD_SECONDS)
                    holder.execute(UPDATE)
                    holder.execute("SELECT pg_advisory_unlock(1)")

        threading.Thread(target=hold_lock, daemon=True).start()
        time.sleep(0.1)
        try:
            for _ in range(ATTEMPT_COUNT):
                with contextlib.suppress(psycopg.errors.SerializationFailure):
                    with worker.transaction():
                        worker.execute("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")
                        for statement in (LOCK, UPDATE) if options.control else (UPDATE, LOCK):
                            worker.execute(statement)
                    return
        finally:
            finished.set()
    raise BugFound(f"expected a commit, got 40001 in all {ATTEMPT_COUNT} attempts")


run_reproduction(reproduce_bug)
