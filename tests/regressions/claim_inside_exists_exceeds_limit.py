"""A correlated claim with LIMIT 2 in the FROM of an EXISTS changes more than two jobs.

--control omits the locking clause.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SETUP = """
    CREATE TABLE jobs (id int PRIMARY KEY, depot_id int, state text);
    INSERT INTO jobs SELECT id, id % 2 FROM generate_series(1, 200) id"""
STATEMENT = """
    UPDATE jobs SET state = 'running' FROM (SELECT 1 AS id) depot
    WHERE EXISTS (
        SELECT FROM (SELECT id FROM jobs WHERE depot_id = depot.id ORDER BY id LIMIT 2 {}) claimed
        WHERE claimed.id = jobs.id)"""


def reproduce_bug(options: argparse.Namespace) -> None:
    statement = STATEMENT.format("" if options.control else "FOR UPDATE")
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SETUP)
        row_count = connection.execute(statement).rowcount
        if row_count != 2:
            raise BugFound(f"expected UPDATE 2, got UPDATE {row_count}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
