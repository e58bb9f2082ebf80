"""Under READ COMMITTED, a polling loop without pg_sleep never ends if a parameter changes.

Its query reads the attempt counter, so the loop counts as bulk work, and the one-shot INSERT that
calls it keeps its snapshot. --control adds pg_sleep to the loop.

Depends on timing.
"""
import argparse
import contextlib
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE finished_jobs (id int);
    CREATE TABLE results (attempt_count int);
    CREATE FUNCTION wait_for_job() RETURNS int LANGUAGE plpgsql AS $$
    DECLARE attempt_count int := 0;
    BEGIN
      WHILE NOT EXISTS (SELECT FROM finished_jobs WHERE id <= attempt_count) LOOP
        attempt_count := attempt_count + 1;
        {pause}
      END LOOP;
      RETURN attempt_count;
    END $$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        worker, poller = cluster.open_connection(0), cluster.open_connection(1)
        worker.execute(SCHEMA.format(pause="PERFORM pg_sleep(0.01);" if options.control else ""))
        poller.execute(
            "SET default_transaction_isolation = 'read committed'; SET statement_timeout = '8s'")
        timer = threading.Timer(2, worker.execute, ["INSERT INTO finished_jobs VALUES (1)"])
        timer.start()
        try:
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                poller.execute("INSERT INTO results VALUES (0), (wait_for_job())")
        except psycopg.errors.QueryCanceled:
            raise BugFound("expected the end of the loop after 2 s, got 57014 after 8 s") from None
        finally:
            timer.join()


run_reproduction(reproduce_bug)
