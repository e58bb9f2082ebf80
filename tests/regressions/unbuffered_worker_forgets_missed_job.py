"""A worker that leaves its write buffer forgets the job that a move of its snapshot has passed.

This is the first case of moved_snapshot_hides_missed_job.py, with a schema change or a large INSERT
before or after the duplicate. Expected: 40001, but a commit without the producer. --control omits
that statement.
"""
import argparse
import contextlib
import itertools

import psycopg
from harness import BugFound, run_reproduction, start_cluster

CLAIM = "SELECT id FROM jobs FOR UPDATE SKIP LOCKED"
DUPLICATE = "INSERT INTO jobs VALUES (1) ON CONFLICT DO NOTHING"
UNBUFFERED_WRITES = (
    "CREATE TABLE report (id int)",
    "INSERT INTO results SELECT i, repeat('x', 1500) FROM generate_series(1, 12000) i",
)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        worker, producer = cluster.open_connection(0), cluster.open_connection(1)
        for write, duplicate_index in itertools.product(UNBUFFERED_WRITES, (0, 1, None)):
            worker.execute("DROP TABLE IF EXISTS jobs, returns, results, report;"
                           "CREATE TABLE jobs (id int PRIMARY KEY);"
                           "CREATE TABLE returns (id int PRIMARY KEY);"
                           "CREATE TABLE results (id int PRIMARY KEY, body text);"
                           "INSERT INTO jobs VALUES (1)")
            worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            worker.execute(f"DELETE FROM jobs WHERE id = ({CLAIM})")
            worker.execute(CLAIM)
            if duplicate_index is not None:
                producer.execute("INSERT INTO jobs VALUES (2)")
            worker.execute("SELECT id FROM returns FOR UPDATE SKIP LOCKED")
            has_committed = False
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                for index, sql in enumerate(("SELECT 1" if options.control else write, "COMMIT")):
                    if index == duplicate_index:
                        producer.execute(DUPLICATE)
                    worker.execute(sql)
                has_committed = True
            worker.rollback()
            if has_committed != (duplicate_index is None):
                raise BugFound(f"got has_committed={has_committed} for "
                               f"duplicate_index={duplicate_index} and {write}")


run_reproduction(reproduce_bug)
