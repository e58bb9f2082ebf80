"""DO NOTHING finds a job that an open worker has deleted, and that worker misses the next job.

In PostgreSQL, the producer waits for the DELETE and inserts both jobs. --control deletes the job
without claiming it.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

CLAIM = "TABLE jobs FOR UPDATE SKIP LOCKED"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        worker, producer = cluster.open_connection(), cluster.open_connection()
        worker.execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)")
        worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        worker.execute(f"DELETE FROM jobs WHERE id = ({1 if options.control else CLAIM}); {CLAIM}")
        insertion = producer.execute("INSERT INTO jobs VALUES (1), (2) ON CONFLICT DO NOTHING")
        try:
            worker.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return
        if insertion.rowcount != 2:
            raise BugFound(f"expected 40001 or 2 inserted jobs, got {insertion.rowcount}")


run_reproduction(reproduce_bug)
