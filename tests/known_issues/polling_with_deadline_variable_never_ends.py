"""After a write, a polling loop never ends if a condition reads a variable with the current time.

The loop has no counter, but a timestamp is stored as an integer, so each iteration counts as
progress. PostgreSQL ends the loop at the commit.

--control calls clock_timestamp() in the condition.
"""
import argparse
import contextlib
import threading

from harness import BugFound, run_reproduction, start_cluster
from psycopg import errors

SCHEMA = "CREATE TABLE jobs AS SELECT false AS is_done; CREATE TABLE workers (id int)"
# The hash keeps the number of reads below 65,536.
POLLING_BLOCK = """
    DO $$DECLARE deadline timestamptz := now() + '8 s'; poll_time timestamptz; BEGIN
      INSERT INTO workers VALUES (1);
      WHILE NOT (SELECT is_done FROM jobs) LOOP
        poll_time := clock_timestamp();
        IF {} > deadline THEN RAISE 'timeout'; END IF;
        PERFORM md5(repeat('x', 1000000));
      END LOOP;
    END$$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        producer, worker = cluster.open_connection(), cluster.open_connection()
        producer.execute(SCHEMA)
        worker.execute("SET default_transaction_isolation = 'read committed'")
        timer = threading.Timer(3, producer.execute, ["UPDATE jobs SET is_done = true"])
        timer.start()
        try:
            with contextlib.suppress(errors.SerializationFailure):
                worker.execute(
                    POLLING_BLOCK.format("clock_timestamp()" if options.control else "poll_time"))
        except errors.RaiseException:
            raise BugFound("expected the end of the loop after 3 s, got its timeout") from None
        finally:
            timer.join()


run_reproduction(reproduce_bug)
