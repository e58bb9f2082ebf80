"""A function in an argument of EXECUTE reads old rows, and a write of its result commits.

Promises TXN6, TXN19, TXN9 and WAIT1. A transaction runs EXECUTE set_balance(get_balance() + 10),
and another session deposits 100. The balance must end at 110, or the transaction must get 40001.

- With quorate.on_conflict = replay, the deposit commits before COMMIT. The replay writes the old
  value of the argument, although the client has never received that value.
- Under READ COMMITTED, with or without waiting, the deposit commits before EXECUTE is sent. The
  argument is evaluated at the snapshot of the previous statement.

--control sends UPDATE accounts SET balance = get_balance() + 10.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE accounts (id int PRIMARY KEY, balance int);
    INSERT INTO accounts VALUES (1, 0);
    CREATE FUNCTION get_balance() RETURNS int STABLE LANGUAGE sql
      AS 'SELECT balance FROM accounts WHERE id = 1'"""
DEPOSIT = "UPDATE accounts SET balance = balance + 100 WHERE id = 1"

# quorate.on_conflict, the isolation level, and whether the deposit precedes the write.
CASES = [("replay", "REPEATABLE READ", False), ("replay", "SERIALIZABLE", False),
         ("error", "READ COMMITTED", True), ("wait", "READ COMMITTED", True)]


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    write = ("UPDATE accounts SET balance = get_balance() + 10 WHERE id = 1" if options.control
             else "EXECUTE set_balance(get_balance() + 10)")
    with start_cluster(options, "--writers", 1) as cluster:
        connection, depositor = cluster.open_connection(), cluster.open_connection()
        connection.execute(SCHEMA)
        connection.execute(
            "PREPARE set_balance(int) AS UPDATE accounts SET balance = $1 WHERE id = 1")
        for policy, isolation, deposits_first in CASES:
            for session in (connection, depositor):
                session.execute(
                    f"SET quorate.on_conflict = {policy}; SET quorate.read_consistency = strong")
            depositor.execute("UPDATE accounts SET balance = 0")
            connection.execute(f"BEGIN ISOLATION LEVEL {isolation}")
            connection.execute("SELECT 1")
            try:
                if deposits_first:
                    depositor.execute(DEPOSIT)
                connection.execute(write)
                if not deposits_first:
                    depositor.execute(DEPOSIT)
                connection.execute("COMMIT")
            except (psycopg.errors.SerializationFailure, psycopg.errors.FeatureNotSupported):
                connection.rollback()
                continue
            actual = depositor.execute("SELECT balance FROM accounts").fetchall()[0][0]
            if actual != 110:
                failures.append(f"{policy}, {isolation}: expected the balance 110, actual {actual}")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
