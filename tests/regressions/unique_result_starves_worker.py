"""A worker that inserts a unique key per job gets 40001 in every retry while old keys are purged.

It claims the three newest jobs under READ COMMITTED, and retries at once on its connection. No two
transactions use the same unique key, and no fault is injected.

Expected: an attempt commits. Actual: none does. --control omits the purge.
"""
import argparse
import contextlib
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ATTEMPT_COUNT = 20
CLAIM = "SELECT id FROM jobs ORDER BY id DESC LIMIT 1 FOR UPDATE SKIP LOCKED"
INSERT_RESULT = "INSERT INTO results (key) VALUES (gen_random_uuid())"


def execute_repeatedly(connection: psycopg.Connection, statement: str) -> None:
    with contextlib.suppress(psycopg.OperationalError):
        while True:
            connection.execute(statement)
            time.sleep(0.01)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        worker = cluster.open_connection(0)
        worker.execute(
            "CREATE TABLE jobs (id bigserial PRIMARY KEY, payload text);"
            "CREATE TABLE results (id bigserial PRIMARY KEY, key uuid UNIQUE);"
            "INSERT INTO jobs (payload) SELECT generate_series(1, 100)"
        )
        statements = ["INSERT INTO jobs (payload) VALUES (repeat('x', 900))", INSERT_RESULT]
        if not options.control:
            statements.append("DELETE FROM results WHERE id = (SELECT min(id) FROM results)")
        for statement in statements:
            arguments = cluster.open_connection(1), statement
            threading.Thread(target=execute_repeatedly, daemon=True, args=arguments).start()
        worker.isolation_level = psycopg.IsolationLevel.READ_COMMITTED
        for attempt_number in range(1, ATTEMPT_COUNT + 1):
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                with worker.transaction():
                    for _ in range(3):
                        job = worker.execute(CLAIM).fetchone()
                        time.sleep(0.2)
                        worker.execute(INSERT_RESULT)
                        worker.execute("DELETE FROM jobs WHERE id = %s", job)
                print(f"attempt {attempt_number} committed")
                return
        raise BugFound(f"expected a commit, got 40001 in all {ATTEMPT_COUNT} attempts")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
