"""A routine that polls a queue with a locking or writing statement never sees a new job.

--control polls with a plain query.
"""
import argparse
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster

CLAIMS = [
    "SELECT id INTO job_id FROM jobs LIMIT 1 FOR UPDATE SKIP LOCKED",
    "DELETE FROM jobs WHERE id = (SELECT id FROM jobs LIMIT 1 FOR UPDATE SKIP LOCKED)"
    " RETURNING id INTO job_id",
]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        worker, producer = cluster.open_connection(), cluster.open_connection()
        worker.execute("CREATE TABLE jobs (id int PRIMARY KEY)")
        worker.execute("SET default_transaction_isolation = 'read committed'")
        worker.execute("SET statement_timeout = '5s'")
        for claim in ["SELECT id INTO job_id FROM jobs"] if options.control else CLAIMS:
            worker.execute(
                "DELETE FROM jobs;"
                "CREATE OR REPLACE FUNCTION wait_for_job() RETURNS int LANGUAGE plpgsql AS $$"
                f" DECLARE job_id int; BEGIN LOOP {claim};"
                " IF FOUND THEN RETURN job_id; END IF; PERFORM pg_sleep(0.1); END LOOP; END $$"
            )
            threading.Timer(0.35, producer.execute, ["INSERT INTO jobs VALUES (1)"]).start()
            try:
                worker.execute("SELECT wait_for_job()")
            except psycopg.errors.SerializationFailure:
                continue
            except psycopg.errors.QueryCanceled:
                raise BugFound(f"expected job 1 within 5 s, but got a timeout: {claim}") from None


run_reproduction(reproduce_bug)
