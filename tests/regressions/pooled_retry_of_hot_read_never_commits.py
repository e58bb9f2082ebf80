"""TXN23: a READ COMMITTED block that writes and then reads a hot row never commits, if each retry
uses another connection to the same writer.

The block inserts an invoice, reads a counter by key, and inserts a line, 20 ms apart. Three
sessions update the counter. docs/schema-design.md says to retry "on any connection". Release 0.4.0
commits by the second attempt. --control retries on the same connection.
"""
import argparse
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

MAX_ATTEMPT_COUNT = 50
STATEMENTS = [
    "BEGIN ISOLATION LEVEL READ COMMITTED",
    "INSERT INTO invoices DEFAULT VALUES",
    "SELECT parcel_count FROM hubs WHERE id = 1",
    "INSERT INTO lines DEFAULT VALUES",
    "COMMIT",
]


def run_block(connection: psycopg.Connection) -> bool:
    try:
        for statement in STATEMENTS:
            connection.execute(statement)
            time.sleep(0.02)
    except psycopg.errors.SerializationFailure:
        connection.execute("ROLLBACK")
        return False
    return True


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        connection = cluster.open_connection()
        connection.execute(
            """CREATE TABLE hubs (id int PRIMARY KEY, parcel_count int);
            INSERT INTO hubs VALUES (1, 0); CREATE TABLE invoices (id bigserial PRIMARY KEY);
            CREATE TABLE lines (id bigserial PRIMARY KEY)"""
        )
        stop_event = threading.Event()

        def update_row(rival: psycopg.Connection) -> None:
            while not stop_event.wait(0.005):
                rival.execute("UPDATE hubs SET parcel_count = parcel_count + 1 WHERE id = 1")

        threads = [
            threading.Thread(target=update_row, args=(cluster.open_connection(index),), daemon=True)
            for index in (0, 1, 1)
        ]
        for thread in threads:
            thread.start()
        attempt_count, has_committed = 0, False
        while not has_committed and attempt_count < MAX_ATTEMPT_COUNT:
            if not options.control:
                connection.close()
                connection = cluster.open_connection()
            attempt_count += 1
            has_committed = run_block(connection)
        stop_event.set()
        for thread in threads:
            thread.join()
        print(f"attempt count: {attempt_count}")
    if not has_committed:
        raise BugFound(f"expected a commit, got 40001 in all {MAX_ATTEMPT_COUNT} attempts")


run_reproduction(reproduce_bug)
