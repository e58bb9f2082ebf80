"""Two schedules give the holder of a table lock 40001, although nobody has written its tables.

A second LOCK statement waits for a holder that commits, or a SHARE holder that has only read
commits after another one that wrote a different table. With --control, the first holder has
committed before the second begins.
"""
import argparse
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
from harness import BugFound, run_reproduction, start_cluster

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
# The statements of the holder that commits first, and those of the other holder.
SCHEDULES = (
    ("LOCK results", "LOCK jobs; LOCK results"),
    ("LOCK jobs IN SHARE MODE; INSERT INTO results VALUES (1)", "LOCK jobs IN SHARE MODE"),
)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        first, second = cluster.open_connection(), cluster.open_connection()
        first.execute("CREATE TABLE jobs (id int); CREATE TABLE results (id int)")
        failures = []
        for first_sql, second_sql in SCHEDULES:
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
            except psycopg.errors.SerializationFailure:
                second.execute("ROLLBACK")
                failures.append(second_sql)
        if failures:
            raise BugFound(f"expected both holders to commit, but got 40001 for {failures}")


run_reproduction(reproduce_bug)
