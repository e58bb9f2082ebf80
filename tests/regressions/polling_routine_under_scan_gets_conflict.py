"""Under on_conflict = wait, a function that polls with UPDATE gets 40001 when its row appears.

A query over a table calls it, and it has slept for over 0.5 s. PostgreSQL 15 updates the row.

--control commits the row before the query.

Depends on timing.
"""
import argparse
import threading

from harness import BugFound, run_reproduction, start_cluster
from psycopg import errors

SCHEMA = """
    CREATE TABLE jobs (id int PRIMARY KEY, state text); INSERT INTO jobs VALUES (1, 'new');
    CREATE TABLE workers AS SELECT 1 AS id;
    CREATE FUNCTION claim_job() RETURNS void LANGUAGE plpgsql AS $$BEGIN
      LOOP
        UPDATE jobs SET state = 'claimed' WHERE state = 'ready';
        EXIT WHEN FOUND;
        PERFORM pg_sleep(0.05);
      END LOOP;
    END$$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        worker, producer = (
            cluster.open_connection(options="-c quorate.on_conflict=wait") for _ in range(2))
        worker.execute(SCHEMA)
        timer = threading.Timer(2, producer.execute, ["UPDATE jobs SET state = 'ready'"])
        timer.start()
        if options.control:
            timer.join()
        try:
            worker.execute("BEGIN; SELECT claim_job() FROM workers")
        except errors.SerializationFailure as error:
            raise BugFound(f"expected no 40001, got {error.diag.message_primary}") from None
        finally:
            timer.join()


run_reproduction(reproduce_bug)
