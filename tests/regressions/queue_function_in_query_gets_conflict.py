"""WAIT1, WAIT12: a worker gets 40001 if its statement both calls the claim function and uses a
table.

All sessions have quorate.on_conflict = wait. A producer inserts two jobs. A worker on another
writer, which has updated its own row, then takes them with a PL/pgSQL function that uses FOR UPDATE
SKIP LOCKED. PostgreSQL gives no error.

Trigger: the worker runs INSERT INTO results SELECT * FROM take_jobs(), so the function's search
cannot take a new snapshot. In the control, it calls the function alone, and inserts afterwards.

Depends on timing.
"""
import argparse
import collections
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETTINGS = "-c quorate.on_conflict=wait"
SCHEMA = """
CREATE TABLE jobs (id bigserial PRIMARY KEY);
CREATE TABLE results (job_id bigint);
CREATE TABLE workers (id int PRIMARY KEY, claim_count int);
INSERT INTO workers VALUES (1, 0);
CREATE FUNCTION take_jobs() RETURNS SETOF bigint LANGUAGE plpgsql AS $$
DECLARE job_id bigint;
BEGIN
    FOR job_id IN SELECT id FROM jobs ORDER BY id LIMIT 10 FOR UPDATE SKIP LOCKED LOOP
        DELETE FROM jobs WHERE id = job_id;
        RETURN NEXT job_id;
    END LOOP;
END $$
"""
CLAIM_COUNT = 30


def take_jobs(worker: psycopg.Connection, is_control: bool) -> None:
    if not is_control:
        worker.execute("INSERT INTO results SELECT * FROM take_jobs()")
        return
    for (job_id,) in worker.execute("SELECT * FROM take_jobs()").fetchall():
        worker.execute(f"INSERT INTO results VALUES ({job_id})")


def reproduce_bug(options: argparse.Namespace) -> None:
    failure_counts: collections.Counter[str | None] = collections.Counter()
    with start_cluster(options, "--writers", 2, "--cache-lag-ms", 50) as cluster:
        worker, producer = (cluster.open_connection(index, options=SETTINGS) for index in (0, 1))
        worker.execute(SCHEMA)
        for _ in range(CLAIM_COUNT):
            producer.execute("INSERT INTO jobs DEFAULT VALUES")
            time.sleep(0.06)
            try:
                with worker.transaction():
                    worker.execute("UPDATE workers SET claim_count = claim_count + 1 WHERE id = 1")
                    producer.execute("INSERT INTO jobs DEFAULT VALUES")
                    take_jobs(worker, options.control)
            except psycopg.Error as error:
                failure_counts[error.sqlstate] += 1
    if failure_counts:
        raise BugFound(f"expected {CLAIM_COUNT} commits, actual errors {dict(failure_counts)}")


run_reproduction(reproduce_bug)
