"""A waiter for an advisory lock observes a lock_timeout that is shorter than its poll interval.

40 sessions hold the lock in shared mode. Once 2,000 requests have passed through the queue since
the oldest one, an exclusive waiter's poll interval is 1 s. --control omits those requests.
"""
import argparse
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def measure_timeout(connection: psycopg.Connection) -> float:
    start_time = time.monotonic()
    try:
        connection.execute("SELECT pg_advisory_lock(1)")
    except psycopg.errors.LockNotAvailable:
        return round(time.monotonic() - start_time, 3)
    raise RuntimeError("expected 55P03")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        holders = [cluster.open_connection() for _ in range(40)]
        for holder in holders:
            holder.execute("SELECT pg_advisory_lock_shared(1)")
        for index in range(0 if options.control else 2000):
            holders[1 + index % 2].execute("SELECT pg_advisory_unlock_shared(1)")
            holders[1 + index % 2].execute("SELECT pg_advisory_lock_shared(1)")
        waiter = cluster.open_connection(options="-c lock_timeout=50ms")
        durations = [measure_timeout(waiter) for _ in range(5)]
        print(f"seconds until 55P03: {durations}")
        if min(durations) > 0.5:
            raise BugFound(f"expected 55P03 after about 0.05 s, got it after {durations} s")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
