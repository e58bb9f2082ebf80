"""With waiting, a function under a scan gets 40001 at the awaited commit if it polls fast enough.

After 65,536 reads, its transaction is on private pages, and its statement cannot be repeated.
PostgreSQL ends the loop at the commit.

Depends on timing. --control calls pg_sleep in each iteration.
"""
import argparse
import threading

from harness import BugFound, run_reproduction, start_cluster
from psycopg import errors

SCHEMA = """
    CREATE TABLE jobs (id int PRIMARY KEY, is_done bool); INSERT INTO jobs VALUES (1, false);
    CREATE TABLE workers AS SELECT 1 AS id;
    CREATE FUNCTION wait_for_job(sleeps bool) RETURNS void LANGUAGE plpgsql AS $$BEGIN
      WHILE NOT (SELECT is_done FROM jobs) LOOP
        IF sleeps THEN PERFORM pg_sleep(0.01); END IF;
      END LOOP;
    END$$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        producer = cluster.open_connection()
        producer.execute(SCHEMA)
        worker = cluster.open_connection(options="-c quorate.on_conflict=wait")
        timer = threading.Timer(3, producer.execute, ["UPDATE jobs SET is_done = true"])
        timer.start()
        try:
            worker.execute("BEGIN")
            worker.execute("SELECT wait_for_job(%s) FROM workers", [options.control])
        except errors.SerializationFailure:
            raise BugFound("expected the end of the loop at the commit, got 40001") from None
        finally:
            timer.join()


run_reproduction(reproduce_bug)
