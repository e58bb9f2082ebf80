"""Routines that poll under a scan of a waiting session got 40001, or never ended.

Each must end, and apply its writes once. Bulk work that repeats one query after a write must remain
a one-shot transaction, which gets no 40001.

--control commits the awaited row before each statement.
"""
import argparse
import threading

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE jobs (id int PRIMARY KEY, state text); INSERT INTO jobs VALUES (1, 'new');
    CREATE TABLE calls (id int);
    CREATE TABLE workers AS SELECT 1 AS id;
    CREATE TABLE counters AS SELECT 0 AS total"""
ADD_CALL = "INSERT INTO calls VALUES (1);"
CLAIM = "UPDATE jobs SET state = 'claimed' WHERE state = 'ready';"
SEARCH = "PERFORM FROM jobs WHERE state = 'ready'"
END_LOOP = "EXIT WHEN FOUND; PERFORM pg_sleep(0.05); END LOOP;"
BODIES = [
    f"LOOP {SEARCH}; {END_LOOP} {CLAIM} {ADD_CALL}",
    f"LOOP {SEARCH}; {END_LOOP} UPDATE jobs SET state = 'claimed' WHERE id = 1; {ADD_CALL}",
    f"LOOP {SEARCH} FOR UPDATE; {END_LOOP} {CLAIM} {ADD_CALL}",
    f"LOOP {SEARCH} FOR UPDATE SKIP LOCKED; {END_LOOP} {CLAIM} {ADD_CALL}",
    f"{ADD_CALL} LOOP {SEARCH}; {END_LOOP} {CLAIM}",
    f"{ADD_CALL} LOOP {CLAIM} {END_LOOP}",
    # This one does not sleep. Its delay keeps it below the read count of a large transaction.
    f"""LOOP {SEARCH}; EXIT WHEN FOUND; PERFORM count(*) FROM generate_series(1, 20000); END LOOP;
        {CLAIM} {ADD_CALL}""",
]
BULK_WORK = """
    DO $$ DECLARE end_time timestamptz = clock_timestamp() + '2.5 s'; BEGIN
      UPDATE counters SET total = total + 1;
      FOR iteration IN 1..1000000000 LOOP
        PERFORM FROM workers;
        EXIT WHEN clock_timestamp() > end_time;
      END LOOP;
    END $$"""


def check_polling(cluster: Cluster, is_control: bool) -> None:
    worker, producer = (
        cluster.open_connection(index, options="-c quorate.on_conflict=wait") for index in (0, 1))
    worker.execute("SET statement_timeout = '30s'")
    for body in BODIES:
        producer.execute("UPDATE jobs SET state = 'new'; DELETE FROM calls")
        worker.execute(f"""CREATE OR REPLACE FUNCTION claim_job() RETURNS void LANGUAGE plpgsql
                           AS $$ BEGIN {body} END $$""")
        timer = threading.Timer(
            0 if is_control else 2, producer.execute, ["UPDATE jobs SET state = 'ready'"])
        timer.start()
        if is_control:
            timer.join()
        try:
            for sql in ("BEGIN", "SELECT claim_job() FROM workers", "COMMIT"):
                worker.execute(sql)
        except psycopg.Error as error:
            raise BugFound(f"expected a commit, actual {error.sqlstate}: {body}") from None
        finally:
            timer.join()
        rows = producer.execute("SELECT state, (SELECT count(*) FROM calls) FROM jobs").fetchall()
        if rows != [("claimed", 1)]:
            raise BugFound(f"expected a claimed job and one call, actual {rows}: {body}")


def check_bulk_work(cluster: Cluster) -> None:
    worker, rival = cluster.open_connection(0), cluster.open_connection(1)
    worker.execute("SET default_transaction_isolation = 'read committed'")
    timer = threading.Timer(2, rival.execute, ["UPDATE counters SET total = total + 1"])
    timer.start()
    try:
        worker.execute(BULK_WORK)
    except psycopg.errors.SerializationFailure:
        raise BugFound("expected the re-execution of a FOR loop, actual 40001") from None
    finally:
        timer.join()


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        cluster.open_connection().execute(SCHEMA)
        check_polling(cluster, options.control)
        check_bulk_work(cluster)


run_reproduction(reproduce_bug)
