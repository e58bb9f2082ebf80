"""A long READ COMMITTED block that reads a hot row after a write loses in every retry, if each
retry uses another connection of a pool, on alternating writers.
--control retries on the same connection.
"""
import argparse
import contextlib
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """CREATE TABLE invoices (id serial PRIMARY KEY, cents int);
CREATE TABLE rates (id int PRIMARY KEY, cents int); INSERT INTO rates VALUES (1, 0)"""
ATTEMPT_COUNT = 8
BLOCK_SECONDS = 1.5


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        rival = cluster.open_connection(1)
        rival.execute(SETUP)
        pool = [cluster.open_connection(index % 2) for index in range(ATTEMPT_COUNT)]
        finished = threading.Event()

        def update_rate() -> None:
            while not finished.wait(0.02):
                with contextlib.suppress(psycopg.Error):
                    rival.execute("UPDATE rates SET cents = cents + 1 WHERE id = 1")

        threading.Thread(target=update_rate, daemon=True).start()
        try:
            for index in range(ATTEMPT_COUNT):
                connection = pool[0 if options.control else index]
                try:
                    connection.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
                    connection.execute("INSERT INTO invoices (cents) VALUES (0)")
                    connection.execute("SELECT cents FROM rates WHERE id = 1")
                    time.sleep(BLOCK_SECONDS)
                    connection.execute("COMMIT")
                    return
                except psycopg.errors.SerializationFailure:
                    connection.execute("ROLLBACK")
        finally:
            finished.set()
    raise BugFound(f"expected a commit, got 40001 in all {ATTEMPT_COUNT} attempts")


run_reproduction(reproduce_bug)
