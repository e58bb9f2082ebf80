"""WAIT1, WAIT11: transactions that take their locks in one order get 40P01. PostgreSQL commits
both.

All sessions have quorate.on_conflict = wait. The holder locks account 1, the waiter blocks on it,
and the holder then takes the next lock of the common order.

Trigger: the waiter reaches both locks in one statement, through a trigger, or in one message.
It then holds the second lock while it waits for the first:
- A foreign key check has used account 2 before, so its later update is claimed at that position.
- An advisory lock is acquired during the execution, and the rows only after it.
The control sends the same statements one by one, without triggers.
"""
import argparse
import concurrent.futures
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts VALUES (1, 0), (2, 0);
CREATE TABLE transfers (id bigserial PRIMARY KEY, source int REFERENCES accounts,
                        target int REFERENCES accounts);
CREATE TABLE triggered_transfers (id bigserial PRIMARY KEY, source int REFERENCES accounts,
                                  target int REFERENCES accounts);
CREATE FUNCTION apply_transfer() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    UPDATE accounts SET balance = balance + 1 WHERE id = least(NEW.source, NEW.target);
    UPDATE accounts SET balance = balance + 1 WHERE id = greatest(NEW.source, NEW.target);
    RETURN NEW;
END $$;
CREATE TRIGGER apply AFTER INSERT ON triggered_transfers
FOR EACH ROW EXECUTE FUNCTION apply_transfer();
CREATE FUNCTION lock_outbox() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(5);
    RETURN NEW;
END $$;
CREATE TRIGGER lock_outbox AFTER UPDATE ON accounts
FOR EACH ROW WHEN (NEW.balance < 0) EXECUTE FUNCTION lock_outbox()
"""
UPDATE_FIRST = "UPDATE accounts SET balance = 1 WHERE id = 1"
UPDATE_SECOND = "UPDATE accounts SET balance = 1 WHERE id = 2"
ADVISORY_LOCK = "SELECT pg_advisory_xact_lock(5)"
TRANSFER = ["INSERT INTO transfers (source, target) VALUES (2, 1)", UPDATE_FIRST, UPDATE_SECOND]
# For each case: the holder's second statement, the waiter's messages, and those of the control.
CASES = {
    "foreign key, trigger": (
        UPDATE_SECOND,
        ["BEGIN", "INSERT INTO triggered_transfers (source, target) VALUES (2, 1)", "COMMIT"],
        TRANSFER,
    ),
    "foreign key, one message": (UPDATE_SECOND, ["; ".join(TRANSFER)], TRANSFER),
    "advisory lock, trigger": (
        ADVISORY_LOCK,
        ["BEGIN", "UPDATE accounts SET balance = -1 WHERE id = 1", "COMMIT"],
        [UPDATE_FIRST, ADVISORY_LOCK],
    ),
    "advisory lock, one message": (
        ADVISORY_LOCK,
        [f"{UPDATE_FIRST}; {ADVISORY_LOCK}"],
        [UPDATE_FIRST, ADVISORY_LOCK],
    ),
}


def send_messages(connection: psycopg.Connection, messages: list[str]) -> str | None:
    """Returns the SQLSTATE of a failure."""
    try:
        for message in messages:
            connection.execute(message)
    except psycopg.Error as error:
        connection.execute("ROLLBACK")
        return error.sqlstate
    return None


def run_case(cluster: Cluster, second_statement: str, messages: list[str]) -> str | None:
    holder, waiter = (
        cluster.open_connection(index, options="-c quorate.on_conflict=wait") for index in (0, 1)
    )
    with holder, waiter, concurrent.futures.ThreadPoolExecutor() as pool:
        holder.execute("BEGIN")
        holder.execute(UPDATE_FIRST)
        waiter_result = pool.submit(send_messages, waiter, messages)
        time.sleep(0.5)
        return send_messages(holder, [second_statement, "COMMIT"]) or waiter_result.result()


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = {}
    with start_cluster(options, "--writers", 2) as cluster:
        with cluster.open_connection() as connection:
            connection.execute(SCHEMA)
        for name, (second_statement, messages, control_statements) in CASES.items():
            if options.control:
                messages = ["BEGIN", *control_statements, "COMMIT"]
            if sqlstate := run_case(cluster, second_statement, messages):
                failures[name] = sqlstate
    if failures:
        raise BugFound(f"expected both transactions to commit, actual errors {failures}")


run_reproduction(reproduce_bug)
