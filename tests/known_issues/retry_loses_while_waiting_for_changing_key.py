"""A READ COMMITTED retry keeps losing if it waits over 1 s for another advisory key each time.

It updates a row before the wait, and the holder of the key then updates that row. The retry's
reservation has expired by then, and its early request names the previous key.
--control takes the lock before the update.

Depends on timing.
"""
import argparse
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ATTEMPT_COUNT = 6
HOLD_SECONDS = 2.5
UPDATE = "UPDATE counters SET total = total + 1"


def update_and_unlock(holder: psycopg.Connection) -> None:
    time.sleep(HOLD_SECONDS)
    holder.execute(UPDATE)
    holder.execute("SELECT pg_advisory_unlock_all()")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster, ThreadPoolExecutor(1) as executor:
        worker, holder = cluster.open_connection(0), cluster.open_connection(1)
        worker.execute("CREATE TABLE counters AS SELECT 0 AS total")
        worker.execute("SET default_transaction_isolation = 'read committed'")
        for key in range(ATTEMPT_COUNT):
            holder.execute(f"SELECT pg_advisory_lock({key})")
            release = executor.submit(update_and_unlock, holder)
            lock = f"SELECT pg_advisory_xact_lock({key})"
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                with worker.transaction():
                    for sql in (lock, UPDATE) if options.control else (UPDATE, lock):
                        worker.execute(sql)
                return
            release.result()
    raise BugFound(f"expected a commit, got 40001 in all {ATTEMPT_COUNT} attempts")


run_reproduction(reproduce_bug)
