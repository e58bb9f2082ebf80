"""A retry that waits over 1 s for its early advisory lock loses its reservation, and starves.

The client reads a table that nobody changes, takes an advisory lock, and updates a hot row.
Autocommit statements also update that row. A rival holds the lock for 50 ms before each of the
first two attempts, and for 1.3 s before each later one. Every retry starts at once.
Expected: a retry commits. --control holds the lock for 0.5 s instead of 1.3 s.
"""
import argparse
import threading
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until

ATTEMPT_COUNT = 12
UPDATE = "UPDATE stock SET quantity = quantity + 1 WHERE id = 1"


def repeat_update(cluster: Cluster, stop: threading.Event) -> None:
    with cluster.open_connection(1) as connection:
        while not stop.wait(0.005):
            connection.execute(UPDATE)


def release_lock(rival: psycopg.Connection, hold_seconds: float) -> None:
    wait_until(lambda: rival.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount, 30)
    time.sleep(hold_seconds)
    rival.execute("SELECT pg_advisory_unlock(1)")


def run_attempt(client: psycopg.Connection, rival: psycopg.Connection, hold_seconds: float) -> bool:
    """Returns whether the transaction of client has committed."""
    rival.execute("SELECT pg_advisory_lock(1)")
    thread = threading.Thread(target=release_lock, args=(rival, hold_seconds))
    thread.start()
    try:
        for sql in ("BEGIN", "TABLE settings", "SELECT pg_advisory_xact_lock(1)", UPDATE):
            client.execute(sql)
        time.sleep(0.05)
        client.execute("COMMIT")
        return True
    except psycopg.errors.SerializationFailure:
        client.execute("ROLLBACK")
        return False
    finally:
        thread.join()


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        client, rival = cluster.open_connection(0), cluster.open_connection(1)
        rival.execute("CREATE TABLE settings AS SELECT 1 AS value;"
                      "CREATE TABLE stock (id int PRIMARY KEY, quantity int);"
                      "INSERT INTO stock VALUES (1, 0)")
        stop = threading.Event()
        thread = threading.Thread(target=repeat_update, args=(cluster, stop))
        thread.start()
        try:
            for attempt in range(1, ATTEMPT_COUNT + 1):
                hold_seconds = 0.05 if attempt <= 2 else 0.5 if options.control else 1.3
                if run_attempt(client, rival, hold_seconds):
                    print(f"attempt {attempt} committed")
                    return
            raise BugFound(f"expected a retry to commit, got 40001 in all {ATTEMPT_COUNT} attempts")
        finally:
            stop.set()
            thread.join()


run_reproduction(reproduce_bug)
