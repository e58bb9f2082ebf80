"""A correlated claim changes all 200 jobs instead of 2 if the target is joined to a third table.

One connection, no fault. --control uses the primary key (id) instead of (depot_id, id).
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SETUP = """
    CREATE TABLE jobs (
        id int, depot_id int, state text DEFAULT 'ready', PRIMARY KEY ({trigger}id));
    CREATE INDEX ON jobs (depot_id, id);
    INSERT INTO jobs SELECT id, id % 2 FROM generate_series(1, 200) id;
    CREATE TABLE depots (id int PRIMARY KEY);
    CREATE TABLE tags (name text, job_id int, depot_id int, PRIMARY KEY (name, job_id));
    INSERT INTO depots VALUES (0), (1);
    INSERT INTO tags SELECT 'approved', id, depot_id FROM jobs"""
STATEMENT = """
    UPDATE jobs SET state = 'running' FROM depots, tags
    WHERE jobs.id = (
        SELECT id FROM jobs WHERE depot_id = depots.id AND state = 'ready'
        ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED)
    AND tags.job_id = jobs.id AND tags.depot_id = depots.id AND tags.name = 'approved'
"""
TRIGGER = """depot_id, """
QUERY = "SELECT count(*) FROM jobs WHERE state = 'running'"
EXPECTED_COUNT = 2


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        connection = cluster.open_connection()
        connection.execute(SETUP.format(trigger="" if options.control else TRIGGER))
        connection.execute(STATEMENT)
        (row_count,) = cluster.open_connection(1).execute(QUERY).fetchone()
        if row_count != EXPECTED_COUNT:
            raise BugFound(f"expected {EXPECTED_COUNT} from {QUERY!r}, got {row_count}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
