"""A second LOCK statement got 40001 after waiting for a holder, although nobody wrote its tables.

With --control, that holder has committed before the second begins.
"""
import argparse
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from harness import BugFound, run_reproduction, start_cluster

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"


def check_holders(options: argparse.Namespace, first_sql: str, second_sql: str) -> None:
    """The holder that runs first_sql commits first."""
    with start_cluster(options, "--writers", 1) as cluster:
        first, second = cluster.open_connection(), cluster.open_connection()
        first.execute("CREATE TABLE jobs (id int); CREATE TABLE results (id int)")
        first.execute(f"{BEGIN}; {first_sql}")
        if options.control:
            first.execute("COMMIT")
        future = ThreadPoolExecutor(1).submit(second.execute, f"{BEGIN}; {second_sql}")
        wait([future], timeout=1)
        if not options.control:
            first.execute("COMMIT")
        try:
            future.result(timeout=30)
            second.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected a commit, actual 40001 for {second_sql}") from error


if __name__ == "__main__":
    run_reproduction(
        lambda options: check_holders(options, "LOCK results", "LOCK jobs; LOCK results")
    )
