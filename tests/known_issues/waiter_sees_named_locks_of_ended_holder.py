"""WAIT1, WAIT5: after a wait for a row, the named locks of its committed holder are still held.

All sessions have quorate.on_conflict = wait. The holder has claimed a row with SKIP LOCKED, and has
an advisory transaction lock. A waiter's UPDATE continues on the holder's commit. Its next query
then gets 55P03 from NOWAIT, or no row from SKIP LOCKED, for the row that it has just updated
itself, or false from pg_try_advisory_xact_lock. PostgreSQL 15 grants all three.

Trigger: the query directly follows the wait. --control sleeps between them.

Depends on timing.
"""
import argparse
import concurrent.futures

import psycopg
from harness import BugFound, run_reproduction, start_cluster, wait_until

SCHEMA = "CREATE TABLE jobs (id int PRIMARY KEY, runs int); INSERT INTO jobs VALUES (1, 0)"
UPDATE = "UPDATE jobs SET runs = runs + 1 WHERE id = 1"
CLAIM = "SELECT pg_advisory_xact_lock(1); SELECT FROM jobs FOR UPDATE SKIP LOCKED"
QUERIES = ["SELECT true FROM jobs WHERE id = 1 FOR UPDATE NOWAIT",
           "SELECT true FROM jobs WHERE id = 1 FOR UPDATE SKIP LOCKED",
           "SELECT pg_try_advisory_xact_lock(1)"]
SETTINGS = "-c quorate.on_conflict=wait"
ROUND_COUNT = 10


def fetch_last_result(session: psycopg.Connection, sql: str) -> object:
    """Returns the rows of the last statement of sql, or a SQLSTATE."""
    try:
        cursor = session.execute(sql)
    except psycopg.errors.LockNotAvailable as error:
        return error.sqlstate
    while cursor.nextset():
        pass
    return cursor.fetchall()


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = {}
    with (start_cluster(options, "--writers", 2, "--segments", 2) as cluster,
          concurrent.futures.ThreadPoolExecutor() as pool):
        holder, waiter, monitor = (
            cluster.open_connection(index, options=SETTINGS) for index in (0, 1, 1))
        holder.execute(SCHEMA)
        is_blocked = f"SELECT pg_blocking_pids({waiter.info.backend_pid}) <> '{{}}'"
        delay = "SELECT pg_sleep(0.2);" if options.control else ""
        for query in QUERIES * ROUND_COUNT:
            holder.execute(f"BEGIN; {CLAIM}; {UPDATE}")
            waiter.execute("BEGIN")
            result = pool.submit(fetch_last_result, waiter, f"{UPDATE}; {delay} {query}")
            assert wait_until(lambda: monitor.execute(is_blocked).fetchall()[0][0], 10)
            holder.execute("COMMIT")
            if result.result() != [(True,)]:
                failures[query] = result.result()
            waiter.execute("COMMIT")
    if failures:
        raise BugFound(f"expected one row with true from each query, got {failures}")


run_reproduction(reproduce_bug)
