"""NOWAIT locks a row that was updated since the snapshot, if its value is the same.

Both transactions see no claim of the job, and both insert one. --control changes the value.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        worker, rival = cluster.open_connection(), cluster.open_connection()
        worker.execute(
            "CREATE TABLE jobs (id int PRIMARY KEY, version int); INSERT INTO jobs VALUES (1, 0);"
            "CREATE TABLE claims (job_id int)"
        )
        worker.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE claims")
        version = int(options.control)
        rival.execute(f"UPDATE jobs SET version = {version}; INSERT INTO claims VALUES (1)")
        try:
            worker.execute("TABLE jobs FOR UPDATE NOWAIT; INSERT INTO claims VALUES (1); COMMIT")
        except psycopg.errors.SerializationFailure:
            return
        raise BugFound("expected 40001, but the job was claimed twice")


run_reproduction(reproduce_bug)
