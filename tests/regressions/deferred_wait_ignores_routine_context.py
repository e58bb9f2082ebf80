"""WAIT1, WAIT5, WAIT10: a routine's lock_timeout, exception handler and rollback do not apply to
its wait.

All sessions have quorate.on_conflict = wait. Another transaction holds row 1 for 2 s.

Trigger: the function is called in autocommit mode, or by a statement that reads a table. Its rows
are then claimed after it has returned. The control calls it alone in a transaction block.
- With a SET clause for lock_timeout, it must fail with 55P03. It waits for the holder instead.
- Its handler for lock_not_available must catch the timeout. The client gets 55P03 instead.
- A loop that retries NOWAIT must get the row after the holder's commit. It never ends.
- An exception block that has undone its update must release row 2. The row stays locked.
- A session-level advisory lock after the update must not be taken if the wait times out. It is held
  after the rollback, until the connection ends.
"""
import argparse
import concurrent.futures

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts VALUES (1, 0), (2, 0);
CREATE TABLE requests (id int PRIMARY KEY);
INSERT INTO requests VALUES (1);
CREATE FUNCTION update_with_timeout() RETURNS text SET lock_timeout = '100ms' LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance + 1 WHERE id = 1;
    RETURN 'updated';
END $$;
CREATE FUNCTION catch_timeout() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance + 1 WHERE id = 1;
    RETURN 'updated';
EXCEPTION WHEN lock_not_available THEN
    RETURN 'busy';
END $$;
CREATE FUNCTION retry_nowait() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    LOOP
        BEGIN
            PERFORM FROM accounts WHERE id = 1 FOR UPDATE NOWAIT;
            RETURN 'locked';
        EXCEPTION WHEN lock_not_available THEN
            PERFORM pg_sleep(0.05);
        END;
    END LOOP;
END $$;
CREATE FUNCTION undo_update() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance + 1 WHERE id = 2;
    RAISE EXCEPTION 'rejected';
EXCEPTION WHEN raise_exception THEN
    RETURN 'undone';
END $$;
CREATE FUNCTION update_and_lock() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance + 1 WHERE id = 1;
    PERFORM pg_advisory_lock(5);
    RETURN 'locked';
END $$
"""
# For each function: the session's lock_timeout in milliseconds, the expected result, and the
# callers.
CASES = {
    "update_with_timeout": (0, "55P03", ["autocommit", "scan"]),
    "catch_timeout": (100, "busy", ["autocommit", "scan"]),
    "retry_nowait": (0, "locked", ["autocommit scan"]),
    "undo_update": (0, "undone", ["scan"]),
    "update_and_lock": (100, "55P03", ["scan"]),
}


def fetch_result(connection: psycopg.Connection, query: str) -> object:
    """Returns the first value of query, or a SQLSTATE."""
    try:
        return connection.execute(query).fetchone()[0]
    except psycopg.Error as error:
        return error.sqlstate


def call_function(cluster: Cluster, function: str, lock_timeout_ms: int, caller: str) -> object:
    holder, waiter = (
        cluster.open_connection(index, options="-c quorate.on_conflict=wait") for index in (0, 1)
    )
    with holder, waiter, concurrent.futures.ThreadPoolExecutor() as pool:
        holder.execute("BEGIN")
        holder.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
        waiter.execute(f"SET statement_timeout = '6s'; SET lock_timeout = {lock_timeout_ms}")
        if "autocommit" not in caller:
            waiter.execute("BEGIN")
        query = f"SELECT {function}()" + (" FROM requests" if "scan" in caller else "")
        call = pool.submit(fetch_result, waiter, query)
        concurrent.futures.wait([call], timeout=2)
        holder.execute("COMMIT")
        result = call.result()
        if fetch_result(holder, "SELECT id FROM accounts WHERE id = 2 FOR UPDATE NOWAIT") != 2:
            result = f"{result}, and row 2 is locked"
        waiter.execute("ROLLBACK")
        if not fetch_result(holder, "SELECT pg_try_advisory_xact_lock(5)"):
            result = f"{result}, and the advisory lock is held"
        waiter.execute("SELECT pg_advisory_unlock_all()")
        return result


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2) as cluster:
        with cluster.open_connection() as connection:
            connection.execute(SCHEMA)
        for function, (lock_timeout_ms, expected_result, callers) in CASES.items():
            for caller in ["block"] if options.control else callers:
                result = call_function(cluster, function, lock_timeout_ms, caller)
                if result != expected_result:
                    failures.append(
                        f"{function} ({caller}): expected {expected_result}, actual {result}"
                    )
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
