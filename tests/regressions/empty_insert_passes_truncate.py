"""TXN9: a READ COMMITTED block whose INSERT had added no row committed after a TRUNCATE.

The INSERT has found the old row, so PostgreSQL makes the TRUNCATE wait for the block. The session
that truncated had missed the block's later write, and both committed.

--control commits the block before the TRUNCATE.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE marks (id int PRIMARY KEY); INSERT INTO marks VALUES (1);
CREATE TABLE jobs (id int)"""
BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
ADD_JOB = "INSERT INTO jobs VALUES (1); COMMIT"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        producer, worker = cluster.open_connection(0), cluster.open_connection(1)
        producer.execute(SCHEMA)
        producer.execute(f"{BEGIN}; INSERT INTO marks VALUES (1) ON CONFLICT DO NOTHING")
        try:
            if options.control:
                producer.execute(ADD_JOB)
            worker.execute(f"{BEGIN}; TRUNCATE marks")
            jobs = worker.execute("TABLE jobs").fetchall()
            worker.execute("COMMIT")
            if not options.control:
                producer.execute(ADD_JOB)
        except psycopg.errors.SerializationFailure:
            return
        if not jobs:
            raise BugFound("expected 40001 or a job for the worker, actual a job without its mark")


run_reproduction(reproduce_bug)
