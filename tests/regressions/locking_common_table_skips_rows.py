"""A swap through a locking WITH query stores one position twice.

One connection, no fault. --control omits the locking clause.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SETUP = """
    CREATE TABLE stops (id int PRIMARY KEY, position int);
    INSERT INTO stops SELECT id, id FROM generate_series(1, 100) id"""
STATEMENT = """
    WITH other AS (SELECT * FROM stops WHERE id IN (1, 2) ORDER BY id {trigger})
    UPDATE stops SET position = other.position FROM other WHERE stops.id = 3 - other.id"""
TRIGGER = "FOR UPDATE"
QUERY = "SELECT count(DISTINCT position) FROM stops"
EXPECTED_COUNT = 100


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        connection = cluster.open_connection()
        connection.execute(SETUP)
        connection.execute(STATEMENT.format(trigger="" if options.control else TRIGGER))
        (row_count,) = cluster.open_connection(1).execute(QUERY).fetchone()
        if row_count != EXPECTED_COUNT:
            raise BugFound(f"expected {EXPECTED_COUNT} from {QUERY!r}, got {row_count}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
