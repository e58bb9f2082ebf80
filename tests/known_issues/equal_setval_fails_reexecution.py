"""A one-shot loser gets 40001 because the winner has set the sequence to the same position.

The counter is exactly where the loser has set it.

Depends on timing. --control omits the winner's setval.
"""
import argparse
import concurrent.futures
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

UPDATE = "UPDATE imports SET total = total + 1"
SETVAL = "SELECT setval('line_numbers', 1, false)"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        first, second = cluster.open_connection(0), cluster.open_connection(1)
        second.execute("CREATE TABLE imports AS SELECT 0 AS total; CREATE SEQUENCE line_numbers")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            load = pool.submit(first.execute, f"{UPDATE}; {SETVAL}; SELECT pg_sleep(1)")
            time.sleep(0.3)
            second.execute(UPDATE if options.control else f"{UPDATE}; {SETVAL}")
            try:
                load.result()
            except psycopg.errors.SerializationFailure as error:
                raise BugFound(f"expected a commit, got {error}") from error


run_reproduction(reproduce_bug)
