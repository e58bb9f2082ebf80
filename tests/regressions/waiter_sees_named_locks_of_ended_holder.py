"""WAIT1, WAIT5: after a wait for a row, the named locks of its previous holder were still held.

All sessions have quorate.on_conflict = wait. The holder has claimed a row with SKIP LOCKED, and has
an advisory transaction lock. A waiter's UPDATE continues when the holder ends. Its next query
then got 55P03 from NOWAIT, or no row from SKIP LOCKED, for the row that it had just updated
itself, or false from pg_try_advisory_xact_lock. PostgreSQL 15 grants all three. The same must hold
after a wait for the advisory lock.

Trigger: the query directly follows the wait. --control sleeps between them.
"""
import argparse
import concurrent.futures
import itertools

import psycopg
from harness import BugFound, run_reproduction, start_cluster, wait_until

SCHEMA = "CREATE TABLE jobs (id int PRIMARY KEY, runs int); INSERT INTO jobs VALUES (1, 0)"
UPDATE = "UPDATE jobs SET runs = runs + 1 WHERE id = 1"
LOCK = "SELECT pg_advisory_xact_lock(1)"
CLAIM = f"{LOCK}; SELECT FROM jobs FOR UPDATE SKIP LOCKED"
QUERIES = ["SELECT true FROM jobs WHERE id = 1 FOR UPDATE NOWAIT",
           "SELECT true FROM jobs WHERE id = 1 FOR UPDATE SKIP LOCKED",
           "SELECT pg_try_advisory_xact_lock(1)"]
SETTINGS = "-c quorate.on_conflict=wait"
# None closes the connection.
ENDINGS = ["COMMIT"] * 10 + ["ROLLBACK", "ROLLBACK TO start", None]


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
        waiter, monitor = (cluster.open_connection(1, options=SETTINGS) for _ in range(2))
        monitor.execute(SCHEMA)
        is_blocked = f"SELECT pg_blocking_pids({waiter.info.backend_pid}) <> '{{}}'"
        delay = "SELECT pg_sleep(0.2);" if options.control else ""
        for writer_index, wait, ending, query in itertools.product(
                (0, 1), (UPDATE, LOCK), ENDINGS, QUERIES):
            holder = cluster.open_connection(writer_index, options=SETTINGS)
            holder.execute(f"BEGIN; SAVEPOINT start; {CLAIM}; {UPDATE}")
            waiter.execute("BEGIN")
            result = pool.submit(fetch_last_result, waiter, f"{wait}; {delay} {query}")
            assert wait_until(lambda: monitor.execute(is_blocked).fetchall()[0][0], 10)
            if ending is None:
                holder.close()
            else:
                holder.execute(ending)
            if result.result() != [(True,)]:
                failures[wait, ending, query] = result.result()
            waiter.execute("COMMIT")
            holder.close()
    if failures:
        raise BugFound(f"expected one row with true from each query, got {failures}")


run_reproduction(reproduce_bug)
