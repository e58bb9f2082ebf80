"""A claim by primary key, beside a locking EXISTS, starts two jobs for six workers.

The second worker of a depot meets the changed job of the first, so the statement must fail
with 0A000 and change nothing.

One connection, no fault. --control omits the EXISTS, which is always true.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """
    CREATE TABLE jobs (id int PRIMARY KEY, depot_id int, state text DEFAULT 'ready');
    CREATE INDEX ON jobs (depot_id, id);
    INSERT INTO jobs SELECT id, id % 2 FROM generate_series(1, 200) id;
    CREATE TABLE workers (id int PRIMARY KEY, depot_id int);
    INSERT INTO workers SELECT id, id % 2 FROM generate_series(1, 6) id"""
STATEMENT = """
    UPDATE jobs SET state = 'running' FROM workers
    WHERE jobs.id = (
        SELECT id FROM jobs WHERE depot_id = workers.depot_id AND state = 'ready'
        ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) {trigger}"""
TRIGGER = """
    AND EXISTS (
        SELECT FROM jobs WHERE depot_id = workers.depot_id AND state = 'ready'
        LIMIT 1 FOR UPDATE SKIP LOCKED)"""
QUERY = "SELECT count(*) FROM jobs WHERE state = 'running'"
EXPECTED_COUNT = 0


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        connection = cluster.open_connection()
        connection.execute(SETUP)
        try:
            connection.execute(STATEMENT.format(trigger="" if options.control else TRIGGER))
        except psycopg.errors.FeatureNotSupported:
            pass
        else:
            raise BugFound("expected 0A000, but the statement succeeded")
        (row_count,) = cluster.open_connection(1).execute(QUERY).fetchone()
        if row_count != EXPECTED_COUNT:
            raise BugFound(f"expected {EXPECTED_COUNT} from {QUERY!r}, got {row_count}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
