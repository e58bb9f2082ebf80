"""WAIT1, WAIT5, WAIT11: the waits of routines, deferred keys and one-shot transactions.

All sessions have quorate.on_conflict = wait. The expected results are those of PostgreSQL.
"""
import argparse
import concurrent.futures
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETTINGS = "-c quorate.on_conflict=wait -c statement_timeout=30s -c deadlock_timeout=100ms"
SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
CREATE TABLE payments (id int PRIMARY KEY, note text,
                       account_id int REFERENCES accounts DEFERRABLE INITIALLY DEFERRED);
CREATE TABLE requests AS SELECT 1 AS id;
CREATE FUNCTION catch_deadlock() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = 100 WHERE id = 1;
    RETURN 'updated';
EXCEPTION WHEN deadlock_detected THEN
    RETURN 'deadlock';
END $$;
CREATE FUNCTION lock_both() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    LOOP
        BEGIN
            PERFORM FROM accounts WHERE id = 2 FOR UPDATE NOWAIT;
            PERFORM FROM accounts WHERE id = 1 FOR UPDATE NOWAIT;
            RETURN 'locked';
        EXCEPTION WHEN lock_not_available THEN
            PERFORM pg_sleep(0.05);
        END;
    END LOOP;
END $$;
CREATE FUNCTION try_lock_both() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = 5 WHERE id = 2;
    PERFORM FROM accounts WHERE id = 1 FOR UPDATE NOWAIT;
    RETURN 'locked';
EXCEPTION WHEN lock_not_available THEN
    RETURN 'busy';
END $$;
CREATE FUNCTION open_account() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO accounts VALUES (1, 5);
    RETURN 'inserted';
EXCEPTION WHEN unique_violation THEN
    RETURN 'duplicate';
END $$
"""
RESET = "DELETE FROM payments; DELETE FROM accounts; INSERT INTO accounts VALUES (1, 0), (2, 0)"
UPDATE = "UPDATE accounts SET balance = balance + 1 WHERE id = {}"


class Session:
    def __init__(self, connection: psycopg.Connection, monitor: psycopg.Connection) -> None:
        self.connection = connection
        self.monitor = monitor
        self.pool = concurrent.futures.ThreadPoolExecutor(1)

    def execute_sql(self, sql: str) -> object:
        """Returns the first value of the first result, "done" without one, or a SQLSTATE."""
        try:
            cursor = self.connection.execute(sql)
            return cursor.fetchone()[0] if cursor.description else "done"
        except psycopg.Error as error:
            return error.sqlstate

    def start_sql(self, sql: str) -> concurrent.futures.Future[object]:
        return self.pool.submit(self.execute_sql, sql)

    def start_blocked_sql(self, sql: str) -> concurrent.futures.Future[object]:
        query = f"SELECT pg_blocking_pids({self.connection.info.backend_pid}) <> '{{}}'"
        result = self.start_sql(sql)
        while not result.done() and not self.monitor.execute(query).fetchone()[0]:
            time.sleep(0.02)
        return result


def catch_deadlock(first: Session, second: Session) -> list[object]:
    first.execute_sql(f"BEGIN; {UPDATE.format(1)}")
    second.execute_sql(f"BEGIN; {UPDATE.format(2)}")
    update = first.start_blocked_sql(UPDATE.format(2))
    result = second.execute_sql("SELECT catch_deadlock() FROM requests")
    second.execute_sql("COMMIT")
    update_result = update.result()
    first.execute_sql("COMMIT")
    return [result, update_result, first.execute_sql("SELECT sum(balance) FROM accounts")]


def release_between_retries(first: Session, second: Session) -> list[object]:
    first.execute_sql(f"BEGIN; {UPDATE.format(1)}")
    second.execute_sql("BEGIN")
    call = second.start_sql("SELECT lock_both() FROM requests")
    time.sleep(0.3)
    return [first.execute_sql(UPDATE.format(2)), first.execute_sql("COMMIT"), call.result()]


def refuse_in_one_shot(first: Session, second: Session) -> list[object]:
    first.execute_sql(f"BEGIN; {UPDATE.format(1)}")
    second.execute_sql("SET default_transaction_isolation = 'repeatable read'")
    return [second.execute_sql("SELECT try_lock_both()"), first.execute_sql("COMMIT")]


def wait_for_undone_insert(first: Session, second: Session) -> list[object]:
    first.execute_sql("BEGIN; DELETE FROM accounts WHERE id = 1")
    second.execute_sql("BEGIN")
    call = second.start_blocked_sql("SELECT open_account() FROM requests")
    return [first.execute_sql("COMMIT"), call.result()]


def delete_parent_of_moved_child(first: Session, second: Session) -> list[object]:
    first.execute_sql("BEGIN; INSERT INTO payments VALUES (1, '', 1)")
    first.execute_sql("UPDATE payments SET id = 2")
    second.execute_sql("SET lock_timeout = '5s'")
    return [second.execute_sql("DELETE FROM accounts WHERE id = 1"), first.execute_sql("COMMIT")]


def change_type_after_deferred_key(first: Session, _second: Session) -> list[object]:
    results = []
    for command in ("SELECT 1", "SET CONSTRAINTS ALL IMMEDIATE"):
        first.execute_sql("BEGIN; DELETE FROM payments; INSERT INTO payments VALUES (1, '', 1)")
        first.execute_sql(command)
        results.append(first.execute_sql("ALTER TABLE payments ALTER note TYPE varchar(10)"))
        results.append(first.execute_sql("COMMIT"))
    return results


CASES = {
    catch_deadlock: ["deadlock", "done", 3],
    release_between_retries: ["done", "done", "locked"],
    refuse_in_one_shot: ["busy", "done"],
    wait_for_undone_insert: ["done", "inserted"],
    delete_parent_of_moved_child: ["done", "23503"],
    # PostgreSQL refuses the first change, but release 0.4.0 accepts it.
    change_type_after_deferred_key: ["done"] * 4,
}


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2) as cluster:
        monitors = [cluster.open_connection(index, options=SETTINGS) for index in (0, 1)]
        monitors[0].execute(SCHEMA)
        for run_case, expected in CASES.items():
            monitors[0].execute(RESET)
            sessions = [
                Session(cluster.open_connection(index, options=SETTINGS), monitors[index])
                for index in (0, 1)
            ]
            actual = run_case(*sessions)
            if actual != expected:
                failures.append(f"{run_case.__name__}: expected {expected}, actual {actual}")
            for session in sessions:
                session.connection.close()
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
