"""READ COMMITTED queue workers that all update one counter wait for over a second at a time.

No transaction is idle, so each wait should end within a few commits. --control omits the counter.

Depends on timing.
"""
import argparse
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import BugFound, run_reproduction, start_cluster

CLAIM_JOB = "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"


def measure_longest_claim(connection: psycopg.Connection, has_counter: bool) -> float:
    deadline = time.monotonic() + 5
    max_seconds = 0.0
    while (start_time := time.monotonic()) < deadline:
        try:
            connection.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            (job_id,) = connection.execute(CLAIM_JOB).fetchone()
            max_seconds = max(max_seconds, time.monotonic() - start_time)
            connection.execute(f"DELETE FROM jobs WHERE id = {job_id}")
            if has_counter:
                connection.execute("UPDATE counters SET total = total + 1")
            connection.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            connection.execute("ROLLBACK")
    return max_seconds


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster, ThreadPoolExecutor(8) as executor:
        workers = [cluster.open_connection(index % 2) for index in range(8)]
        workers[0].execute(
            "CREATE TABLE counters (total int); INSERT INTO counters VALUES (0);"
            "CREATE TABLE jobs (id int PRIMARY KEY);"
            "INSERT INTO jobs SELECT generate_series(1, 50000)"
        )
        max_seconds = max(executor.map(measure_longest_claim, workers, [not options.control] * 8))
        if max_seconds > 1:
            raise BugFound(f"expected no long wait, but SKIP LOCKED took {max_seconds:.1f} s")


run_reproduction(reproduce_bug)
