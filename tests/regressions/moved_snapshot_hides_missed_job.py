"""A further SKIP LOCKED search lets a worker commit although a duplicate has found its deleted job.

A READ COMMITTED worker claims and deletes job 1, and searches its queue. A producer inserts job 2,
and its ON CONFLICT DO NOTHING finds job 1. PostgreSQL would wait and insert job 1, so the worker
must fail, whenever it moves its snapshot. A duplicate alone must not fail it.
--control omits the searches that move the snapshot.
"""
import argparse
import contextlib
import itertools

import psycopg
from harness import BugFound, run_reproduction, start_cluster

CLAIM = "SELECT id FROM jobs FOR UPDATE SKIP LOCKED"
LOW_CLAIM = "SELECT id FROM jobs WHERE id < 2 FOR UPDATE SKIP LOCKED"
HIGH_CLAIM = "SELECT id FROM jobs WHERE id > 2 FOR UPDATE SKIP LOCKED"
FILTERED_CLAIM = "SELECT id FROM jobs WHERE id <> 2 FOR UPDATE SKIP LOCKED"
POINT_CLAIM = "SELECT id FROM jobs WHERE id = 2 FOR UPDATE SKIP LOCKED"
OTHER_CLAIM = "SELECT id FROM returns FOR UPDATE SKIP LOCKED"
NEW_JOB = "INSERT INTO jobs VALUES (2)"
DUPLICATE = "INSERT INTO jobs VALUES (1) ON CONFLICT DO NOTHING"
# The statements after the DELETE, and whether the worker is expected to commit.
CASES = (
    ([CLAIM, NEW_JOB, OTHER_CLAIM, DUPLICATE], False),
    ([CLAIM, DUPLICATE, OTHER_CLAIM, NEW_JOB], False),
    ([DUPLICATE, CLAIM, NEW_JOB], False),
    ([CLAIM, NEW_JOB, OTHER_CLAIM], False),
    ([CLAIM, DUPLICATE, OTHER_CLAIM], True),
    ([CLAIM, NEW_JOB, CLAIM], False),
    ([NEW_JOB, CLAIM, OTHER_CLAIM], True),
    # Each search keeps its own range and filter.
    ([LOW_CLAIM, CLAIM, NEW_JOB, OTHER_CLAIM, DUPLICATE], False),
    ([FILTERED_CLAIM, CLAIM, NEW_JOB, OTHER_CLAIM, DUPLICATE], False),
    ([LOW_CLAIM, HIGH_CLAIM, POINT_CLAIM, NEW_JOB, OTHER_CLAIM, DUPLICATE], False),
    ([LOW_CLAIM, HIGH_CLAIM, FILTERED_CLAIM, NEW_JOB, OTHER_CLAIM, DUPLICATE], True),
)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        worker = cluster.open_connection()
        producers = [cluster.open_connection(index) for index in range(2)]
        for producer, (statements, expects_commit) in itertools.product(producers, CASES):
            if options.control and OTHER_CLAIM not in statements:
                continue
            worker.execute("CREATE TABLE jobs (id int PRIMARY KEY);"
                           "CREATE TABLE returns (id int PRIMARY KEY);"
                           "INSERT INTO jobs VALUES (1)")
            worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            worker.execute(f"DELETE FROM jobs WHERE id = ({CLAIM})")
            has_committed = False
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                for sql in [*statements, "COMMIT"]:
                    if not options.control or sql != OTHER_CLAIM:
                        (producer if sql in (NEW_JOB, DUPLICATE) else worker).execute(sql)
                has_committed = True
            worker.rollback()
            if has_committed != expects_commit:
                raise BugFound(f"expected has_committed={expects_commit}, got {has_committed}, "
                               f"after {statements}")
            worker.execute("DROP TABLE jobs, returns")


run_reproduction(reproduce_bug)
