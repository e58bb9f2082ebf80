"""TXN9: a job loses its notification, because ON CONFLICT DO NOTHING passes an open DELETE.

A producer inserts a job, and marks its route as pending with ON CONFLICT DO NOTHING. A READ
COMMITTED worker deletes that mark, and then claims the route's jobs with SKIP LOCKED. In
PostgreSQL, the producer waits for the DELETE and inserts a new mark. No fault is injected.

Expected: every remaining job has a mark, or a transaction gets 40001. Actual: both commit, and the
job has none. --control omits SKIP LOCKED.
"""
import argparse
import concurrent.futures

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ENQUEUE = ("INSERT INTO jobs (route) VALUES (7);"
           "INSERT INTO pending_routes VALUES (7) ON CONFLICT DO NOTHING")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        worker, producer = cluster.open_connection(0), cluster.open_connection(1)
        worker.execute(
            "CREATE TABLE pending_routes (route int PRIMARY KEY);"
            "CREATE TABLE jobs (id bigserial PRIMARY KEY, route int); CREATE INDEX ON jobs (route)"
        )
        producer.execute(ENQUEUE)
        policy = "" if options.control else "SKIP LOCKED"
        worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        worker.execute("DELETE FROM pending_routes WHERE route = 7")
        worker.execute(
            "DELETE FROM jobs WHERE id IN "
            f"(SELECT id FROM jobs WHERE route = 7 FOR UPDATE {policy})"
        )
        with concurrent.futures.ThreadPoolExecutor() as executor:
            enqueue = executor.submit(producer.execute, ENQUEUE)
            concurrent.futures.wait([enqueue], timeout=3)
            try:
                worker.execute("COMMIT")
            except psycopg.errors.SerializationFailure:
                print("the worker got 40001")
            enqueue.result()
        rows = cluster.open_connection().execute(
            "SELECT * FROM jobs WHERE route NOT IN (SELECT route FROM pending_routes)"
        ).fetchall()
        if rows:
            raise BugFound(f"expected a row in pending_routes for every job, got none for {rows}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
