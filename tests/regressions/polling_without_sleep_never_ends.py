"""Under READ COMMITTED, a function that polls without pg_sleep never ends under an INSERT.

Promises FN6 and FN4. The one-shot statement keeps its snapshot, because such a loop counts as bulk
work. --control calls the function as SELECT wait_for_job().
"""
import argparse
import contextlib
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE finished_jobs (id int);
    CREATE TABLE results (job_id int);
    CREATE FUNCTION wait_for_job() RETURNS int LANGUAGE plpgsql AS $$
    BEGIN
      WHILE NOT EXISTS (SELECT FROM finished_jobs) LOOP END LOOP;
      RETURN 1;
    END $$"""
INSERT = "INSERT INTO results VALUES (0), (wait_for_job())"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        worker, poller = cluster.open_connection(0), cluster.open_connection(1)
        worker.execute(SCHEMA)
        poller.execute(
            "SET default_transaction_isolation = 'read committed'; SET statement_timeout = '5s'")
        timer = threading.Timer(1, worker.execute, ["INSERT INTO finished_jobs VALUES (1)"])
        timer.start()
        try:
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                poller.execute("SELECT wait_for_job()" if options.control else INSERT)
        except psycopg.errors.QueryCanceled:
            raise BugFound("expected the end of the loop after 1 s, got 57014 after 5 s") from None
        finally:
            timer.join()


run_reproduction(reproduce_bug)
