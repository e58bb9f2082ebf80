"""Beside a locking self-join, a locking EXISTS guard lets an UPDATE change the last row too.

The guard of the second doctor meets the changed row of the first, so the statement must fail
with 0A000 and change nothing.

One connection, no fault. --control omits the locking clause of the self-join.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """
    CREATE TABLE doctors (id int PRIMARY KEY, shift_id int, is_on_call bool DEFAULT true);
    CREATE INDEX ON doctors (shift_id);
    INSERT INTO doctors SELECT id, id / 3 FROM generate_series(0, 8) id"""
STATEMENT = """
    UPDATE doctors SET is_on_call = false
    FROM (SELECT id FROM doctors WHERE shift_id = 1 {trigger}) locked
    WHERE doctors.id = locked.id AND EXISTS (
        SELECT FROM doctors other
        WHERE other.shift_id = doctors.shift_id AND other.id <> doctors.id AND other.is_on_call
        FOR UPDATE)"""
TRIGGER = "FOR UPDATE"
QUERY = "SELECT count(*) FROM doctors WHERE shift_id = 1 AND is_on_call"
EXPECTED_COUNT = 3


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
