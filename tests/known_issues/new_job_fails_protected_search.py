"""A worker's second SKIP LOCKED search loses to a new job whose producer needed none of its locks.

The foreign key to the queue has no index, so the commit cannot rule out a new child of the claimed
job. --control adds that index.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

CLAIM = "SELECT FROM jobs WHERE id > {} LIMIT 1 FOR UPDATE SKIP LOCKED;"


def reproduce_bug(options: argparse.Namespace) -> None:
    index_sql = "CREATE INDEX ON results (job_id)" if options.control else ""
    with start_cluster(options, "--writers", 1) as cluster:
        worker = cluster.open_connection()
        worker.execute(
            "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1);"
            f"CREATE TABLE results (job_id int REFERENCES jobs); {index_sql}"
        )
        worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED;" + CLAIM.format(0) + CLAIM.format(1))
        cluster.open_connection().execute("INSERT INTO jobs VALUES (2)")
        try:
            worker.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            raise BugFound("expected the worker to commit, got 40001") from None


run_reproduction(reproduce_bug)
