"""A transaction that rewrites one job many times fails the holder of another job on that page.

Its redo is replaced by a page image, which counted as a write of every row. --control rewrites the
job only twice.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    update = "UPDATE jobs SET note = repeat('x', {}) WHERE id = 2;"
    updates = "".join(map(update.format, range(1000, 1002 if options.control else 1040)))
    with start_cluster(options, "--writers", 1) as cluster:
        worker = cluster.open_connection()
        worker.execute(
            "CREATE TABLE jobs (id int PRIMARY KEY, note text); INSERT INTO jobs VALUES (1), (2)"
        )
        worker.execute("BEGIN; SELECT FROM jobs ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED")
        cluster.open_connection().execute(updates)
        try:
            worker.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            raise BugFound("expected the holder of job 1 to commit, got 40001") from None


run_reproduction(reproduce_bug)
