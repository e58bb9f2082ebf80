"""A READ COMMITTED worker that claims three jobs gets 40001 in every retry beside one producer.

Another table has an unindexed foreign key to the queue, so the first claim protects the later
searches. A new job then keeps the third search from moving its snapshot, and the next statement
fails as stale. That loss names no page, so no retry gets a reservation. No fault is injected.

Expected: a prompt retry commits. Actual: none does. --control claims two jobs.
"""
import argparse
import contextlib
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster
from late_advisory_lock_outlasts_reservation import execute_repeatedly

ATTEMPT_COUNT = 30
CLAIM = ("SELECT id FROM jobs WHERE NOT is_done AND id <> ALL (%s::bigint[]) "
         "ORDER BY priority LIMIT 1 FOR UPDATE SKIP LOCKED")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        worker = cluster.open_connection(0)
        worker.execute(
            "CREATE TABLE jobs (id bigserial PRIMARY KEY, priority int,"
            "is_done bool DEFAULT false);"
            "CREATE TABLE results (job_id bigint REFERENCES jobs);"
            "INSERT INTO jobs (priority) SELECT 1 FROM generate_series(1, 2000)"
        )
        worker.isolation_level = psycopg.IsolationLevel.READ_COMMITTED
        threading.Thread(target=execute_repeatedly, daemon=True, args=(
            cluster.open_connection(1), "INSERT INTO jobs (priority) VALUES (5)")).start()
        for attempt_number in range(1, ATTEMPT_COUNT + 1):
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                with worker.transaction():
                    job_ids: list[int] = []
                    for _ in range(2 if options.control else 3):
                        job_ids += worker.execute(CLAIM, [job_ids]).fetchone()
                        time.sleep(0.15)
                    worker.execute("UPDATE jobs SET is_done = true WHERE id = ANY (%s)", [job_ids])
                print(f"attempt {attempt_number} committed")
                return
        raise BugFound(f"expected a retry to commit, got 40001 in all {ATTEMPT_COUNT} attempts")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
