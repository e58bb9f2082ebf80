"""A FOR UPDATE NOWAIT of twelve busy rows needs tens of retries.

This is the first case of tests/regressions/named_lock_retry_starves.py, except that the rivals
change a value. The statement then fails, instead of the commit, so the retry does not
reserve the later rows.
No fault is injected.

Expected: a prompt retry commits. Actual: none of 8 does, which is the limit of that test.
--control omits NOWAIT.

Depends on timing.
"""
import argparse
import contextlib
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster
from late_advisory_lock_outlasts_reservation import execute_repeatedly

ATTEMPT_COUNT = 8
JOB_IDS = tuple(range(10, 250, 20))


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        connection = cluster.open_connection(0)
        connection.execute(
            "CREATE TABLE jobs (id int PRIMARY KEY, run_count int, payload text);"
            "INSERT INTO jobs SELECT n, 0, repeat('x', 1800) FROM generate_series(1, 240) n"
        )
        connection.isolation_level = psycopg.IsolationLevel.READ_COMMITTED
        for job_id in JOB_IDS:
            update = f"UPDATE jobs SET run_count = run_count + 1 WHERE id = {job_id}"
            threading.Thread(target=execute_repeatedly, daemon=True,
                             args=(cluster.open_connection(1), update)).start()
        time.sleep(0.5)
        policy = "" if options.control else "NOWAIT"
        sql = f"SELECT FROM jobs WHERE id IN {JOB_IDS} FOR UPDATE {policy}"
        for attempt_number in range(1, ATTEMPT_COUNT + 1):
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                with connection.transaction():
                    connection.execute(sql)
                    time.sleep(0.2)
                print(f"attempt {attempt_number} committed")
                return
        raise BugFound(f"expected a retry to commit, got 40001 in all {ATTEMPT_COUNT} attempts")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
