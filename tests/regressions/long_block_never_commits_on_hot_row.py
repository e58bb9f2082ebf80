"""TXN17, TXN23: every retry of a READ COMMITTED block of 2 s that updates a hot row gets 40001.

The block updates one row and then sends 20 inserts, 100 ms apart. Another session updates that row
every 10 ms. The client retries at once on the same connection. Release 0.4.0 commits the second
attempt. --control uses REPEATABLE READ, whose loser runs up to its COMMIT.
"""
import argparse
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

MAX_ATTEMPT_COUNT = 12
UPDATE = "UPDATE hubs SET parcel_count = parcel_count + 1 WHERE id = 1"


def run_block(connection: psycopg.Connection, isolation_level: str) -> bool:
    try:
        connection.execute(f"BEGIN ISOLATION LEVEL {isolation_level}")
        connection.execute(UPDATE)
        for _ in range(20):
            time.sleep(0.1)
            connection.execute("INSERT INTO scans DEFAULT VALUES")
        connection.execute("COMMIT")
    except psycopg.errors.SerializationFailure:
        connection.execute("ROLLBACK")
        return False
    return True


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        worker, rival = cluster.open_connection(0), cluster.open_connection(1)
        worker.execute(
            """CREATE TABLE hubs (id int PRIMARY KEY, parcel_count int);
            INSERT INTO hubs VALUES (1, 0); CREATE TABLE scans (id bigserial PRIMARY KEY)"""
        )
        stop_event = threading.Event()

        def update_row() -> None:
            while not stop_event.wait(0.01):
                rival.execute(UPDATE)

        thread = threading.Thread(target=update_row, daemon=True)
        thread.start()
        isolation_level = "REPEATABLE READ" if options.control else "READ COMMITTED"
        durations = []
        has_committed = False
        while not has_committed and len(durations) < MAX_ATTEMPT_COUNT:
            start_time = time.monotonic()
            has_committed = run_block(worker, isolation_level)
            durations.append(round(time.monotonic() - start_time, 2))
        stop_event.set()
        thread.join()
        print(f"attempt durations: {durations}")
    if not has_committed:
        raise BugFound(f"expected a commit, got 40001 in all {MAX_ATTEMPT_COUNT} attempts")


run_reproduction(reproduce_bug)
