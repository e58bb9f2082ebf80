"""WAIT1, WAIT5, WAIT14: SKIP LOCKED is executed once for each held row that it passes.

All sessions have quorate.on_conflict = wait. An open transaction has updated the first 20,000 jobs,
and a worker claims the next one. PostgreSQL answers in a few milliseconds.

Trigger: the holder uses a plain UPDATE, so its rows have turns but no named locks. Each execution
of the claim learns of one more refusal, with several round trips. The control holds 10 rows.
"""
import argparse
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

TIMEOUT_SECONDS = 20


def reproduce_bug(options: argparse.Namespace) -> None:
    held_count = 10 if options.control else 20_000
    with start_cluster(options, "--writers", 2) as cluster:
        holder, worker = (
            cluster.open_connection(index, options="-c quorate.on_conflict=wait")
            for index in (0, 1)
        )
        holder.execute("CREATE TABLE jobs (id int PRIMARY KEY, priority int)")
        holder.execute("INSERT INTO jobs SELECT generate_series(1, 20001), 0")
        holder.execute("BEGIN")
        holder.execute(f"UPDATE jobs SET priority = 1 WHERE id <= {held_count}")
        worker.execute(f"SET statement_timeout = '{TIMEOUT_SECONDS}s'")
        worker.execute("BEGIN")
        start_time = time.monotonic()
        try:
            result = worker.execute(
                "SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED"
            ).fetchone()[0]
        except psycopg.Error as error:
            result = error.sqlstate
        duration_seconds = time.monotonic() - start_time
    if result != held_count + 1:
        raise BugFound(
            f"expected job {held_count + 1} at once, actual {result} after {duration_seconds:.1f} s"
        )


run_reproduction(reproduce_bug)
