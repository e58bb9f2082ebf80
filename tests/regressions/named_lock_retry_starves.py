"""Retries that lose on NOWAIT rows, or on a protected search, reserve one leaf at a time.

Twelve rivals keep updating rows on different leaves. --control omits them.
"""
import argparse
import contextlib
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster
from late_advisory_lock_outlasts_reservation import execute_repeatedly

ATTEMPT_COUNT = 8
JOB_IDS = tuple(range(10, 250, 20))
# The first element is the transaction to retry. The second precedes the rival's WHERE clause.
CASES = [
    (f"SELECT FROM jobs WHERE id IN {JOB_IDS} FOR UPDATE NOWAIT",
     "UPDATE jobs SET route_id = NULL"),
    ("TABLE routes FOR UPDATE; SELECT FROM jobs WHERE run_count + id < 0 FOR UPDATE SKIP LOCKED",
     "UPDATE jobs SET run_count = run_count + 1"),
]


def retry_until_commit(connection: psycopg.Connection, sql: str) -> None:
    for _ in range(ATTEMPT_COUNT):
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            with connection.transaction():
                connection.execute(sql)
                time.sleep(0.2)
            return
    raise BugFound(f"expected a commit, got 40001 in all {ATTEMPT_COUNT} attempts of {sql}")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        cluster.open_connection(0).execute(
            "CREATE TABLE routes (id int PRIMARY KEY); INSERT INTO routes VALUES (1);"
            "CREATE TABLE jobs (id int PRIMARY KEY, run_count int, payload text,"
            "route_id int REFERENCES routes);"
            "INSERT INTO jobs SELECT n, 0, repeat('x', 1800) FROM generate_series(1, 240) n"
        )
        for sql, rival_sql in CASES:
            with cluster.open_connection(0) as connection, contextlib.ExitStack() as rivals:
                connection.isolation_level = psycopg.IsolationLevel.READ_COMMITTED
                for job_id in () if options.control else JOB_IDS:
                    rival = rivals.enter_context(cluster.open_connection(1))
                    threading.Thread(target=execute_repeatedly, daemon=True,
                                     args=(rival, f"{rival_sql} WHERE id = {job_id}")).start()
                retry_until_commit(connection, sql)


run_reproduction(reproduce_bug)
