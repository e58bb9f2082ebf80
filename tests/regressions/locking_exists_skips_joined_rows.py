"""An UPDATE with a locking EXISTS on a FROM item changes 20 of 100 rows.

One connection, no fault. --control omits the locking clause.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SETUP = """
    CREATE TABLE teams (id int PRIMARY KEY, leader_id int);
    CREATE TABLE members (id int PRIMARY KEY, team_id int, quota int);
    CREATE INDEX ON members (team_id);
    INSERT INTO teams SELECT id, id * 5 FROM generate_series(0, 19) id;
    INSERT INTO members SELECT id, id / 5 FROM generate_series(0, 99) id"""
STATEMENT = """
    UPDATE members SET quota = 1 FROM teams
    WHERE members.team_id = teams.id
    AND EXISTS (SELECT FROM members WHERE id = teams.leader_id LIMIT 1 {trigger})"""
TRIGGER = "FOR UPDATE"
QUERY = "SELECT count(quota) FROM members"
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
