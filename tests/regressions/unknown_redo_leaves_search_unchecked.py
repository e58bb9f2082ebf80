"""TXN9: under REPEATABLE READ, NOWAIT passes an update, and SKIP LOCKED misses the updater's job.

A producer updates the route's row without changing it, and adds a job if the route has no manifest.
A worker with an older snapshot then locks the route with NOWAIT, and writes a manifest of the jobs
that SKIP LOCKED finds. In between, unrelated writes replace the writer's redo history.

Expected: 40001, as in PostgreSQL, or a manifest with the job. Actual: a manifest without it.
--control omits the unrelated writes.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        worker, producer = cluster.open_connection(0), cluster.open_connection(1)
        worker.execute(
            "CREATE TABLE routes (id int PRIMARY KEY, has_jobs bool);"
            "CREATE TABLE jobs (id int PRIMARY KEY); CREATE TABLE manifests (job_count int);"
            "CREATE TABLE events (payload text);"
            "INSERT INTO routes VALUES (7, true); INSERT INTO jobs VALUES (1)"
        )
        worker.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE manifests")
        producer.execute(
            "BEGIN ISOLATION LEVEL READ COMMITTED; UPDATE routes SET has_jobs = true WHERE id = 7;"
            "INSERT INTO jobs SELECT 2 WHERE NOT EXISTS (TABLE manifests); COMMIT"
        )
        for _ in range(0 if options.control else 100):
            producer.execute(
                "INSERT INTO events SELECT repeat('x', 1000) FROM generate_series(1, 200)"
            )
        try:
            worker.execute("SELECT FROM routes WHERE id = 7 FOR UPDATE NOWAIT")
            jobs = worker.execute("SELECT id FROM jobs FOR UPDATE SKIP LOCKED").fetchall()
            worker.execute(f"INSERT INTO manifests VALUES ({len(jobs)})")
            worker.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            print("the worker got 40001")
            return
        if len(jobs) != 2:
            raise BugFound(f"expected 40001 or a manifest of 2 jobs, got a manifest of {jobs}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
