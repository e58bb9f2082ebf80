"""With waiting, the insert of a row that a cursor does not select gave its second FETCH 40001.

The locking cursor has pg_try_advisory_xact_lock in its condition. After the DECLARE, another
waiting session inserts a job of another queue. No row of the cursor has changed. PostgreSQL 15
returns all three jobs.

--control omits the insert.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, queue int);
INSERT INTO jobs SELECT id, id % 2 FROM generate_series(1, 6) id;
CREATE TABLE runs (id int);
CREATE FUNCTION record_run(id int) RETURNS bool LANGUAGE sql
  AS 'INSERT INTO runs VALUES (id) RETURNING true'
"""
DECLARE = """
DECLARE open_jobs CURSOR FOR
  SELECT id FROM jobs WHERE queue = 1 AND {} ORDER BY id FOR UPDATE
"""


def check_cursor(options: argparse.Namespace, condition: str) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        worker, producer = (
            cluster.open_connection(index, options="-c quorate.on_conflict=wait")
            for index in range(2)
        )
        producer.execute(SCHEMA)
        worker.execute("BEGIN")
        worker.execute(DECLARE.format(condition))
        if not options.control:
            producer.execute("INSERT INTO jobs VALUES (8, 0)")
        try:
            rows = worker.execute("FETCH 1 open_jobs").fetchall()
            rows += worker.execute("FETCH 1 open_jobs").fetchall()
            rows += worker.execute("FETCH ALL open_jobs").fetchall()
            worker.execute("UPDATE jobs SET queue = 2 WHERE id = 1")
            worker.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected the jobs 1, 3 and 5, actual 40001: {error}") from None
        if rows != [(1,), (3,), (5,)]:
            raise BugFound(f"expected the jobs 1, 3 and 5, actual {rows}")


def reproduce_bug(options: argparse.Namespace) -> None:
    check_cursor(options, "pg_try_advisory_xact_lock(id)")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
