"""An INSERT gets 23505 for a key that an open worker has deleted, and that worker misses a job.

A READ COMMITTED worker deletes the pending mark of a route, and searches for its jobs. A producer
adds a job in autocommit mode, inserts the mark, and takes 23505 to mean that the mark is pending.
PostgreSQL would wait and insert the mark. Expected: the worker gets 40001, or the job has a mark.
--control uses ON CONFLICT DO NOTHING.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    clause = "ON CONFLICT DO NOTHING" if options.control else ""
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        worker, producer = cluster.open_connection(), cluster.open_connection()
        for table, condition in (
            ("marks", "id = 1"),
            ("jobs", "id = (SELECT id FROM jobs FOR UPDATE SKIP LOCKED)"),
        ):
            worker.execute("CREATE TABLE jobs (id int PRIMARY KEY);"
                           "CREATE TABLE marks (id int PRIMARY KEY);"
                           f"INSERT INTO {table} VALUES (1)")
            worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            worker.execute(f"DELETE FROM {table} WHERE {condition}")
            worker.execute("SELECT id FROM jobs FOR UPDATE SKIP LOCKED")
            producer.execute("INSERT INTO jobs VALUES (2)")
            with contextlib.suppress(psycopg.errors.UniqueViolation):
                producer.execute(f"INSERT INTO {table} VALUES (1) {clause}")
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                worker.execute("COMMIT")
                if not producer.execute(f"SELECT FROM {table} WHERE id = 1").rowcount:
                    failures.append(table)
            worker.execute("DROP TABLE jobs, marks")
    if failures:
        raise BugFound("expected 40001 or a mark, but the worker committed and job 2 has no mark, "
                       f"with the mark in {failures}")


run_reproduction(reproduce_bug)
