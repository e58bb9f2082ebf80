"""A worker's second SKIP LOCKED search loses to a new job whose producer needed none of its locks.

--control omits the first claim.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

CLAIM = "SELECT FROM jobs WHERE id > {} LIMIT 1 FOR UPDATE SKIP LOCKED;"


def reproduce_bug(options: argparse.Namespace) -> None:
    first_claim = "" if options.control else CLAIM.format(0)
    with start_cluster(options, "--writers", 1) as cluster:
        worker = cluster.open_connection()
        worker.execute("CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1)")
        worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED;" + first_claim + CLAIM.format(1))
        cluster.open_connection().execute("INSERT INTO jobs VALUES (2)")
        try:
            worker.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            raise BugFound("expected the worker to commit, got 40001") from None


run_reproduction(reproduce_bug)
