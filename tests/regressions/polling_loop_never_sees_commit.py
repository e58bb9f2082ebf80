"""Under READ COMMITTED, a polling function never ended if its caller kept a snapshot.

Promises FN6 and FN4. That applied to INSERT ... VALUES, to a scan, and to a statement that also
calls an IMMUTABLE or STABLE function. It ran until statement_timeout, or forever, without 40001.

--control calls the function as SELECT wait_for_job(1).
"""
import argparse
import itertools
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE finished_jobs (id int PRIMARY KEY);
    CREATE TABLE results (job_id int);
    CREATE FUNCTION parse_job_id(text) RETURNS int IMMUTABLE LANGUAGE sql
      AS 'SELECT substr($1, 5)::int';
    CREATE FUNCTION wait_for_job(job_id int) RETURNS int LANGUAGE plpgsql AS $$
    BEGIN
      WHILE NOT EXISTS (SELECT FROM finished_jobs WHERE id = job_id)
        LOOP PERFORM pg_sleep(0.05); END LOOP;
      RETURN job_id;
    END $$;
    CREATE FUNCTION get_job(job_id int) RETURNS int STABLE LANGUAGE plpgsql
      AS 'BEGIN RETURN wait_for_job(job_id); END';
    CREATE TABLE one_row AS SELECT 0 AS zero"""

# Only the statement that writes may get 40001.
INSERT = "INSERT INTO results VALUES (wait_for_job({}))"
STATEMENTS = [
    "SELECT wait_for_job(parse_job_id('job-{}'))",
    "DO $$ BEGIN PERFORM wait_for_job(parse_job_id('job-{}')); END $$",
    "SELECT wait_for_job(zero + {}) FROM one_row",
    "SELECT get_job({})",
    INSERT,
]


def check_polling(
    worker: psycopg.Connection, poller: psycopg.Connection, is_control: bool
) -> list[str]:
    failures = []
    poller.execute(
        "SET default_transaction_isolation = 'read committed'; SET statement_timeout = '5s'"
    )
    cases = itertools.product(("error", "wait"), STATEMENTS, (0.5, 1.2))
    for job_id, (policy, template, delay_seconds) in enumerate(cases):
        statement = ("SELECT wait_for_job({})" if is_control else template).format(job_id)
        for connection in (worker, poller):
            connection.execute(f"SET quorate.on_conflict = {policy}")
        timer = threading.Timer(
            delay_seconds, worker.execute, [f"INSERT INTO finished_jobs VALUES ({job_id})"]
        )
        timer.start()
        try:
            poller.execute(statement)
        except psycopg.Error as error:
            if error.sqlstate != "40001" or template != INSERT:
                failures.append(f"{policy}, {statement}: expected its end, actual {error.sqlstate}")
        timer.join()
    return failures


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        worker, poller = cluster.open_connection(), cluster.open_connection()
        worker.execute(SCHEMA)
        if failures := check_polling(worker, poller, options.control):
            raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
