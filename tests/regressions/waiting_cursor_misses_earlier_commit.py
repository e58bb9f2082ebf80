"""With waiting, a locking cursor with a side effect in its condition missed an earlier commit.

Its DECLARE stopped at the first row, and took a lagging snapshot for a current one. After a schema
change, that could be as old as the first write. Only then may the cursor get 40001.

--control omits the side effect.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE jobs (id int PRIMARY KEY); CREATE TABLE runs (id int); CREATE SEQUENCE run_ids;
    INSERT INTO jobs VALUES (1);
    CREATE FUNCTION record_run(id int) RETURNS bool LANGUAGE sql
      AS 'INSERT INTO runs VALUES (id) RETURNING true'"""
CONDITIONS = ["pg_try_advisory_xact_lock(id)", "nextval('run_ids') > 0", "record_run(id)"]
WRITE = "BEGIN; INSERT INTO runs VALUES (0)"
ROUND_COUNT = 25


def check_cursor(worker: psycopg.Connection, producer: psycopg.Connection, condition: str,
                 first_sql: str, changes_schema: bool = False) -> None:
    producer.execute("DELETE FROM jobs WHERE id = 2")
    worker.execute(first_sql)
    if changes_schema:
        producer.execute("CREATE TABLE unrelated (); DROP TABLE unrelated")
    producer.execute("INSERT INTO jobs VALUES (2)")
    try:
        worker.execute(f"DECLARE batch CURSOR FOR SELECT id FROM jobs WHERE {condition} FOR UPDATE")
        rows = worker.execute("FETCH ALL batch").fetchall()
    except psycopg.errors.SerializationFailure:
        if changes_schema:
            return
        raise BugFound(f"expected 2 jobs, actual 40001: {first_sql}; {condition}") from None
    finally:
        worker.execute("ROLLBACK")
    if rows != [(1,), (2,)]:
        raise BugFound(f"expected 2 jobs, got {rows}: {first_sql}; {condition}, {changes_schema=}")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--cache-lag-ms", 50) as cluster:
        worker, producer = (
            cluster.open_connection(index, options="-c quorate.on_conflict=wait")
            for index in range(2))
        producer.execute(SCHEMA)
        for condition in ["true"] if options.control else CONDITIONS:
            check_cursor(worker, producer, condition, WRITE, changes_schema=True)
            for first_sql in ["BEGIN", WRITE] * ROUND_COUNT:
                check_cursor(worker, producer, condition, first_sql)


run_reproduction(reproduce_bug)
