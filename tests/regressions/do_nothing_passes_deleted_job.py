"""An insertion finds a job that an open worker has deleted, and that worker misses the next job.

In PostgreSQL, the producer waits for the DELETE and inserts both jobs, so the worker must fail. A
duplicate without a new job must not fail it. --control deletes the job without claiming it.
"""
import argparse
import contextlib
import itertools

import psycopg
from harness import BugFound, run_reproduction, start_cluster

CLAIM = "SELECT id FROM jobs FOR UPDATE SKIP LOCKED"
NEW_JOB = "INSERT INTO jobs VALUES (2, 2)"
DUPLICATE = "INSERT INTO jobs VALUES ({})"
DO_NOTHING = f"{DUPLICATE} ON CONFLICT DO NOTHING"
# The producer's statements, and whether the worker is expected to commit.
CASES = (
    (["INSERT INTO jobs VALUES ({}), (2, 2) ON CONFLICT DO NOTHING"], False),
    ([DO_NOTHING, NEW_JOB], False),
    (["BEGIN", DO_NOTHING, NEW_JOB, "COMMIT"], False),
    (["BEGIN; CREATE TABLE logs (); DROP TABLE logs", DO_NOTHING, NEW_JOB, "COMMIT"], False),
    (["BEGIN; SAVEPOINT s", DUPLICATE, "ROLLBACK TO s", NEW_JOB, "COMMIT"], False),
    ([DO_NOTHING], True),
    (["BEGIN", DO_NOTHING, "COMMIT"], True),
)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        worker = cluster.open_connection()
        producers = [cluster.open_connection(index) for index in range(2)]
        for producer, row, (statements, expects_commit) in itertools.product(
            producers, ("1, 3", "3, 1"), CASES
        ):
            worker.execute("CREATE TABLE jobs (id int PRIMARY KEY, key int UNIQUE);"
                           "INSERT INTO jobs VALUES (1, 1)")
            worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            worker.execute(f"DELETE FROM jobs WHERE id = ({1 if options.control else CLAIM})")
            worker.execute(CLAIM)
            for sql in statements:
                with contextlib.suppress(psycopg.errors.UniqueViolation):
                    producer.execute(sql.format(row))
            has_committed = False
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                worker.execute("COMMIT")
                has_committed = True
            if has_committed != expects_commit:
                raise BugFound(f"expected has_committed={expects_commit}, got {has_committed}, "
                               f"after {statements} with row ({row})")
            worker.execute("DROP TABLE jobs")


run_reproduction(reproduce_bug)
