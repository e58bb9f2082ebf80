"""F1: a writer whose clock stays ahead starves on a hot row.

--control leaves the clock unchanged.
"""
import argparse
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster
from support.clock import restart_with_clock_offset

UPDATE = "UPDATE counters SET total = total + 1"
RIVAL_COUNT = 8


def update_until_disconnect(connection: psycopg.Connection) -> None:
    while not connection.closed:
        try:
            connection.execute(f"{UPDATE}; SELECT pg_sleep(0.02)")
        except psycopg.OperationalError:
            continue


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 3) as cluster:
        cluster.open_connection().execute("CREATE TABLE counters AS SELECT 0 AS total")
        restart_with_clock_offset(cluster, "writer-3", 0 if options.control else 60)
        for index in range(RIVAL_COUNT):
            threading.Thread(target=update_until_disconnect,
                             args=(cluster.open_connection(index % 2),), daemon=True).start()
        time.sleep(1)
        connection = cluster.open_connection(2, options="-c statement_timeout=8s")
        try:
            for _ in range(5):
                connection.execute(UPDATE)
        except psycopg.errors.QueryCanceled:
            raise BugFound("expected each UPDATE to commit within 8 s") from None


run_reproduction(reproduce_bug)
