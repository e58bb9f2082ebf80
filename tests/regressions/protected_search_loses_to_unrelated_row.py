"""A SKIP LOCKED search under a row lock gets 40001 for the update of a row that never matched.

The commit checks the whole searched range. --control adds an index on the search condition.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        worker, other = cluster.open_connection(), cluster.open_connection()
        worker.execute(
            "CREATE TABLE routes (id int PRIMARY KEY); INSERT INTO routes VALUES (1), (2);"
            "CREATE TABLE jobs (route_id int REFERENCES routes, run_count int);"
            "INSERT INTO jobs VALUES (2, 0)"
        )
        if options.control:
            worker.execute("CREATE INDEX ON jobs (route_id)")
        worker.execute(
            "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT FROM routes WHERE id = 1 FOR UPDATE;"
            "SELECT FROM jobs WHERE route_id = 1 FOR UPDATE SKIP LOCKED"
        )
        other.execute("UPDATE jobs SET run_count = 1")
        try:
            worker.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            raise BugFound("expected a commit, got 40001") from None


run_reproduction(reproduce_bug)
