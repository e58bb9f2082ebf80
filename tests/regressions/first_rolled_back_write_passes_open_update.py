"""The first write of a table that is rolled back can pass an open UPDATE that then commits.

A READ COMMITTED worker clears a mark and finishes all jobs. A producer adds a job, and its UPDATE
still finds the mark, for which PostgreSQL would wait. The worker commits before the producer rolls
back. --control rolls back first.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        worker, producer = cluster.open_connection(), cluster.open_connection()
        worker.execute("CREATE TABLE marks AS SELECT true AS is_pending; CREATE TABLE jobs ()")
        worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE marks SET is_pending = false")
        worker.execute("DELETE FROM jobs; SELECT pg_sleep(0.3)")
        producer.execute("INSERT INTO jobs DEFAULT VALUES")
        producer.execute("BEGIN")
        row_count = producer.execute("UPDATE marks SET is_pending = true WHERE is_pending").rowcount
        if options.control:
            producer.execute("ROLLBACK")
        try:
            worker.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return
        if row_count == 1:
            raise BugFound("expected 40001 or UPDATE 0, got UPDATE 1 and a missed job")


run_reproduction(reproduce_bug)
