"""Under READ COMMITTED, a loop that polls by two function calls in one expression never ends.

It follows a write in a one-shot transaction, and repeats the same queries with the same parameters.
PostgreSQL 15 ends the loop at the commit.

Depends on timing. --control makes one call.
"""
import argparse
import contextlib
import threading

from harness import BugFound, run_reproduction, start_cluster
from psycopg import errors

SCHEMA = """
    CREATE TABLE jobs (state text); CREATE TABLE runs (id int);
    CREATE FUNCTION has_state(expected_state text) RETURNS bool LANGUAGE plpgsql AS $$BEGIN
      RETURN EXISTS (SELECT FROM jobs WHERE state = expected_state);
    END$$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        worker, poller = cluster.open_connection(), cluster.open_connection()
        worker.execute(SCHEMA)
        poller.execute(
            "SET default_transaction_isolation = 'read committed'; SET statement_timeout = '6s'")
        condition = "has_state('done')" + ("" if options.control else " OR has_state('failed')")
        timer = threading.Timer(0.5, worker.execute, ["INSERT INTO jobs VALUES ('done')"])
        timer.start()
        try:
            with contextlib.suppress(errors.SerializationFailure):
                poller.execute(f"""DO $$BEGIN
                    INSERT INTO runs VALUES (1); WHILE NOT ({condition}) LOOP END LOOP;
                END$$""")
        except errors.QueryCanceled:
            raise BugFound("expected the end of the loop, got 57014 after 6 s") from None
        finally:
            timer.join()


run_reproduction(reproduce_bug)
