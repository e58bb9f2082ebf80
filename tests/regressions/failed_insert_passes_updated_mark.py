"""Under READ COMMITTED, a producer's failed INSERT passes a worker's open UPDATE, and loses a job.

The worker clears a pending flag, and then processes all jobs. Before it commits, a producer adds a
job and tries to insert the flag's row. It gets 23505, and sets the flag unless it is set. In
PostgreSQL, that INSERT waits for the worker, so the flag ends up set. Here both commit, and leave
an unprocessed job with a cleared flag. --control uses ON CONFLICT DO NOTHING.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """
    CREATE TABLE marks (id int PRIMARY KEY, is_pending bool);
    CREATE TABLE jobs (id serial PRIMARY KEY, is_done bool);
    INSERT INTO marks VALUES (1, true)"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        cluster.open_connection().execute(SETUP)
        worker, producer = cluster.open_connection(0), cluster.open_connection(1)
        worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        worker.execute("UPDATE marks SET is_pending = false WHERE id = 1")
        worker.execute("UPDATE jobs SET is_done = true WHERE NOT is_done")
        worker.execute("SELECT pg_sleep(0.3)")
        clause = "ON CONFLICT DO NOTHING" if options.control else ""
        try:
            producer.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            producer.execute("INSERT INTO jobs (is_done) VALUES (false)")
            with contextlib.suppress(psycopg.errors.UniqueViolation), producer.transaction():
                producer.execute(f"INSERT INTO marks VALUES (1, true) {clause}")
            producer.execute("UPDATE marks SET is_pending = true WHERE id = 1 AND NOT is_pending")
            producer.execute("COMMIT")
            worker.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return
        query = "SELECT is_pending, is_done FROM marks, jobs"
        if cluster.open_connection().execute(query).fetchall() == [(False, False)]:
            raise BugFound("expected 40001, is_pending or is_done; got two commits and neither")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
