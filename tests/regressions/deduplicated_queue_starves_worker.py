"""After one duplicate job was ever skipped, a worker that deletes three jobs gets 40001 forever.

The producer uses ON CONFLICT DO NOTHING, and inserts only new keys while the worker runs. The
READ COMMITTED worker claims and deletes one job at a time, and retries at once.

Expected: an attempt commits. Actual: no retry commits if a pool rotates four connections,
or, on one connection, if the queue serves the newest job first. --control omits the duplicate.
"""
import argparse
import contextlib
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ATTEMPT_COUNT = 20
INSERT = "INSERT INTO jobs (key, payload) VALUES ({}, repeat('x', 900)) ON CONFLICT DO NOTHING"


def produce_jobs(connection: psycopg.Connection) -> None:
    with contextlib.suppress(psycopg.OperationalError):
        while True:
            connection.execute(INSERT.format("gen_random_uuid()::text"))
            time.sleep(0.01)


def count_attempts(connections: list[psycopg.Connection], order: str) -> int | None:
    for attempt_index in range(ATTEMPT_COUNT):
        worker = connections[attempt_index % len(connections)]
        worker.isolation_level = psycopg.IsolationLevel.READ_COMMITTED
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            with worker.transaction():
                for _ in range(3):
                    job = worker.execute(
                        f"SELECT id FROM jobs ORDER BY {order} LIMIT 1 FOR UPDATE SKIP LOCKED"
                    ).fetchone()
                    time.sleep(0.25)
                    worker.execute("DELETE FROM jobs WHERE id = %s", job)
            return attempt_index + 1
    return None


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        producer = cluster.open_connection(1)
        producer.execute(
            "CREATE TABLE jobs (id bigserial PRIMARY KEY, key text UNIQUE, payload text,"
            "run_at timestamptz DEFAULT now());"
            "INSERT INTO jobs (key) SELECT generate_series(1, 100)"
        )
        if not options.control:
            producer.execute(INSERT.format("'1'"))
        threading.Thread(target=produce_jobs, daemon=True, args=(producer,)).start()
        failures = []
        for order, connection_count in ("id DESC", 1), ("run_at", 4):
            connections = [cluster.open_connection(0) for _ in range(connection_count)]
            attempt_count = count_attempts(connections, order)
            description = f"ORDER BY {order} on {connection_count} connections"
            print(f"{description}: committed attempt {attempt_count}")
            if attempt_count is None:
                failures.append(description)
        if failures:
            raise BugFound(f"expected a commit, got 40001 in {ATTEMPT_COUNT} attempts: {failures}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
