"""F1, TXN17: a transaction that inserts children of two often locked parents never commits.

Each retry reserves only the leaf of the parent on which the last attempt lost, and loses on the
other. --control leaves the second parent unlocked.
"""
import argparse
import contextlib
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ATTEMPT_COUNT = 20
COMPUTATION_SECONDS = 1.1


def lock_repeatedly(connection: psycopg.Connection, table: str) -> None:
    with contextlib.suppress(psycopg.OperationalError):
        while True:
            connection.execute(f"SELECT FROM {table} FOR UPDATE; UPDATE {table} SET n = n + 1")
            time.sleep(0.02)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        connection = cluster.open_connection(0)
        connection.execute(
            "CREATE TABLE accounts (id int PRIMARY KEY, n int); INSERT INTO accounts VALUES (1, 0);"
            "CREATE TABLE hubs (id int PRIMARY KEY, n int); INSERT INTO hubs VALUES (1, 0);"
            "CREATE TABLE shipments (account int REFERENCES accounts, hub int REFERENCES hubs)")
        for table in ["accounts"] if options.control else ["accounts", "hubs"]:
            threading.Thread(target=lock_repeatedly, args=(cluster.open_connection(1), table),
                             daemon=True).start()
        for attempt_index in range(ATTEMPT_COUNT):
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                with connection.transaction():
                    connection.execute("INSERT INTO shipments VALUES (1, 1)")
                    time.sleep(COMPUTATION_SECONDS)
                print(f"attempt {attempt_index + 1} committed")
                return
        raise BugFound(f"expected a retry to commit, got 40001 in all {ATTEMPT_COUNT} attempts")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
