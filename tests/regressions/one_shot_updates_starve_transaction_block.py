"""WAIT1, WAIT2, WAIT15: an UPDATE in a transaction block never gets a row that later requests keep
getting.

All sessions have quorate.on_conflict = wait. Six clients repeatedly update one counter in one-shot
transactions that take 100 ms. A block then updates it once. PostgreSQL serves it within a second.

Trigger: one-shot transactions share the turn, and each passes the waiting block after 200 ms, so
the row never becomes free. In the control, those clients send the same statements in transaction
blocks.
"""
import argparse
import concurrent.futures
import threading
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SETTINGS = "-c quorate.on_conflict=wait"
UPDATE = "UPDATE counters SET total = total + 1 WHERE id = 1"
STATEMENTS = ["BEGIN", UPDATE, "SELECT pg_sleep(0.1)", "COMMIT"]
TIMEOUT_SECONDS = 20


def run_load(cluster: Cluster, index: int, messages: list[str], stop_event: threading.Event) -> int:
    """Returns the number of commits."""
    commit_count = 0
    deadline = time.monotonic() + 2 * TIMEOUT_SECONDS
    with cluster.open_connection(index % 2, options=SETTINGS) as connection:
        while not stop_event.is_set() and time.monotonic() < deadline:
            for message in messages:
                connection.execute(message)
            commit_count += 1
    return commit_count


def reproduce_bug(options: argparse.Namespace) -> None:
    messages = STATEMENTS if options.control else ["; ".join(STATEMENTS)]
    stop_event = threading.Event()
    sqlstate = None
    with start_cluster(options, "--writers", 2) as cluster:
        connection = cluster.open_connection(options=SETTINGS)
        connection.execute("CREATE TABLE counters (id int PRIMARY KEY, total int)")
        connection.execute("INSERT INTO counters VALUES (1, 0)")
        connection.execute(f"SET statement_timeout = '{TIMEOUT_SECONDS}s'")
        with concurrent.futures.ThreadPoolExecutor(6) as pool:
            loads = [pool.submit(run_load, cluster, i, messages, stop_event) for i in range(6)]
            try:
                time.sleep(2)
                with connection.transaction():
                    connection.execute(UPDATE)
            except psycopg.errors.QueryCanceled as error:
                sqlstate = error.sqlstate
            finally:
                stop_event.set()
            commit_count = sum(load.result() for load in loads)
    if sqlstate:
        raise BugFound(
            f"expected the block to commit, actual {sqlstate} after {TIMEOUT_SECONDS} s, "
            f"while the other clients committed {commit_count} updates of its row"
        )


run_reproduction(reproduce_bug)
