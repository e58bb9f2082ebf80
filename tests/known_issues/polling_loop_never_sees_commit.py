"""Under READ COMMITTED, a polling function never ends for some callers that scan no table.

Promises FN6 and FN4. docs/plpgsql.md lets a routine's statements share a snapshot only "while its
caller scans a table", or in a one-shot transaction, which then starts over for a polling loop. The
loop also keeps its snapshot if the calling statement is INSERT ... VALUES, or if it also calls
an IMMUTABLE or STABLE function. It runs until statement_timeout, or forever, without 40001.

--control calls the function as SELECT wait_for_job(1).
"""
import argparse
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
    END $$"""

STATEMENTS = [
    "SELECT wait_for_job(parse_job_id('job-{}'))",
    "DO $$ BEGIN PERFORM wait_for_job(parse_job_id('job-{}')); END $$",
    "INSERT INTO results VALUES (wait_for_job({}))",
]


def check_polling(
    worker: psycopg.Connection, poller: psycopg.Connection, is_control: bool
) -> list[str]:
    failures = []
    poller.execute(
        "SET default_transaction_isolation = 'read committed'; SET statement_timeout = '5s'"
    )
    for job_id, template in enumerate(STATEMENTS):
        statement = ("SELECT wait_for_job({})" if is_control else template).format(job_id)
        timer = threading.Timer(
            0.5, worker.execute, [f"INSERT INTO finished_jobs VALUES ({job_id})"]
        )
        timer.start()
        try:
            poller.execute(statement)
        except psycopg.errors.SerializationFailure:
            pass
        except psycopg.errors.QueryCanceled:
            failures.append(f"{statement}: expected its end after 0.5 s, actual 57014 after 5 s")
        timer.join()
    return failures


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        worker, poller = cluster.open_connection(), cluster.open_connection()
        worker.execute(SCHEMA)
        if failures := check_polling(worker, poller, options.control):
            raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
