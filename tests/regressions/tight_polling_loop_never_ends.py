"""Under READ COMMITTED, a function that polled without pg_sleep never ended if it was fast.

The loop makes 65,536 reads before it counts as polling, so its transaction moves to private pages.
It then saw no commit, and got no 40001. PostgreSQL 15 ends the loop at the commit.

--control slows each iteration by a computation, which keeps the number of reads low.
"""
import argparse
import contextlib
import threading

from harness import BugFound, run_reproduction, start_cluster
from psycopg import errors

SCHEMA = """
    CREATE TABLE jobs (id int PRIMARY KEY, is_done bool); INSERT INTO jobs VALUES (1, false);
    CREATE TABLE workers AS SELECT 1 AS id;
    CREATE FUNCTION wait_for_job(hash_length int) RETURNS void LANGUAGE plpgsql AS $$BEGIN
      WHILE NOT (SELECT is_done FROM jobs) LOOP
        IF hash_length > 0 THEN PERFORM md5(repeat('x', hash_length)); END IF;
      END LOOP;
    END$$"""
# Maps each query to the value of quorate.on_conflict that it runs with.
QUERIES = {
    "BEGIN; SELECT wait_for_job({}) FROM workers": "wait",
    "DO $$BEGIN INSERT INTO workers VALUES (2); PERFORM wait_for_job({}); END$$": "error",
    # A fetch of the first row is no progress.
    """DO $$DECLARE job_cursor CURSOR FOR SELECT is_done FROM jobs; has_ended bool; BEGIN
         INSERT INTO workers VALUES (3);
         LOOP
           OPEN job_cursor; FETCH job_cursor INTO has_ended; CLOSE job_cursor; EXIT WHEN has_ended;
         END LOOP;
       END$$""": "error",
}
TIMEOUT_SECONDS = 60


def reproduce_bug(options: argparse.Namespace) -> None:
    hash_length = 1_000_000 if options.control else 0
    with start_cluster(options, "--writers", 2) as cluster:
        producer = cluster.open_connection(0)
        producer.execute(SCHEMA)
        for query, mode in QUERIES.items():
            producer.execute("UPDATE jobs SET is_done = false")
            settings = (f"-c quorate.on_conflict={mode} -c quorate.read_consistency=strong"
                        f" -c statement_timeout={TIMEOUT_SECONDS}s")
            worker = cluster.open_connection(1, options=settings)
            worker.execute("SET default_transaction_isolation = 'read committed'")
            timer = threading.Timer(3, producer.execute, ["UPDATE jobs SET is_done = true"])
            timer.start()
            try:
                with contextlib.suppress(errors.SerializationFailure):
                    worker.execute(query.format(hash_length))
            except errors.QueryCanceled:
                raise BugFound(f"expected the end of {query!r} after 3 s, got 57014 after "
                               f"{TIMEOUT_SECONDS} s") from None
            finally:
                timer.join()
                worker.close()


run_reproduction(reproduce_bug)
