"""The 257th open snapshot of a writer gets 72000 within seconds, without any fault.

256 connections stay idle in a transaction, each at another snapshot. One more transaction starts
while another writer keeps updating a counter, and reads the counter about 30 s later.

Expected: the value at its snapshot. --control opens 250 idle transactions.
"""
import argparse
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def update_counter(connection: psycopg.Connection, update_count: int) -> None:
    for _ in range(update_count):
        connection.execute("UPDATE counters SET total = total + 1")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--writer-threads", 1) as cluster:
        updater = cluster.open_connection(1)
        updater.execute("CREATE TABLE counters (total int); INSERT INTO counters VALUES (0)")
        idle_connections = []
        for _ in range(250 if options.control else 256):
            idle_connections.append(cluster.open_connection())
            idle_connections[-1].execute("BEGIN READ ONLY; SELECT 1")
            update_counter(updater, 1)
        update_counter(updater, 2000)
        expected = updater.execute("SELECT total FROM counters").fetchone()[0]
        reader = cluster.open_connection()
        reader.execute("BEGIN READ ONLY; SELECT 1")
        start_time = time.monotonic()
        update_counter(updater, 6000)
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            update_counter(updater, 100)
        try:
            actual = reader.execute("SELECT total FROM counters").fetchone()[0]
        except psycopg.errors.SnapshotTooOld as error:
            actual = f"{error.sqlstate} {error}"
        if actual != expected:
            raise BugFound(f"expected total = {expected} at a snapshot age of "
                           f"{time.monotonic() - start_time:.0f} s; actual {actual}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
