"""A DELETE of duplicates, whose EXISTS locks them in a subquery, also deletes the last copy.

The EXISTS of the second copy meets the deleted first copy, so the statement must fail
with 0A000 and change nothing.

One connection, no fault. --control adds OFFSET 0 to that subquery.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """
    CREATE TABLE scans (id int PRIMARY KEY, parcel_id int);
    CREATE INDEX ON scans (parcel_id);
    INSERT INTO scans SELECT id, id / 3 FROM generate_series(0, 8) id"""
STATEMENT = """
    DELETE FROM scans WHERE EXISTS (
        SELECT FROM (
            SELECT id FROM scans other WHERE other.parcel_id = scans.parcel_id
            {offset}
            FOR UPDATE) locked
        WHERE locked.id <> scans.id)"""
QUERY = "SELECT count(*) FROM scans"
EXPECTED_COUNT = 9


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        connection = cluster.open_connection()
        connection.execute(SETUP)
        try:
            connection.execute(STATEMENT.format(offset="OFFSET 0" if options.control else ""))
        except psycopg.errors.FeatureNotSupported:
            pass
        else:
            raise BugFound("expected 0A000, but the statement succeeded")
        (row_count,) = cluster.open_connection(1).execute(QUERY).fetchone()
        if row_count != EXPECTED_COUNT:
            raise BugFound(f"expected {EXPECTED_COUNT} from {QUERY!r}, got {row_count}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
