"""WAIT1, WAIT4, WAIT11: two transactions that add a child and then lock its parent deadlock.

All sessions have quorate.on_conflict = wait. The foreign key is DEFERRABLE INITIALLY DEFERRED, as
every foreign key of Django is. PostgreSQL locks the parent when it checks the key, at the commit.
So the second FOR UPDATE waits for the first transaction, and both commit.

Trigger: each INSERT precedes the FOR UPDATE. It takes KEY SHARE on the parent at once, so the two
FOR UPDATE wait for each other. The control locks the parent first.
"""
import argparse
import concurrent.futures
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE accounts (id int PRIMARY KEY, balance int);
INSERT INTO accounts VALUES (1, 0);
CREATE TABLE payments (id bigserial PRIMARY KEY,
                       account_id int REFERENCES accounts DEFERRABLE INITIALLY DEFERRED)
"""
INSERT = "INSERT INTO payments (account_id) VALUES (1)"
LOCK = "SELECT balance FROM accounts WHERE id = 1 FOR UPDATE"


def add_payment(cluster: Cluster, writer_index: int, statements: list[str]) -> str | None:
    """Returns the SQLSTATE of a failure."""
    with cluster.open_connection(writer_index, options="-c quorate.on_conflict=wait") as connection:
        try:
            with connection.transaction():
                connection.execute(statements[0])
                time.sleep(1)
                connection.execute(statements[1])
                connection.execute("UPDATE accounts SET balance = balance + 1 WHERE id = 1")
        except psycopg.Error as error:
            return error.sqlstate
    return None


def reproduce_bug(options: argparse.Namespace) -> None:
    statements = [LOCK, INSERT] if options.control else [INSERT, LOCK]
    with start_cluster(options, "--writers", 2) as cluster:
        with cluster.open_connection() as connection:
            connection.execute(SCHEMA)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            sqlstates = list(
                pool.map(lambda index: add_payment(cluster, index, statements), (0, 1))
            )
    if any(sqlstates):
        raise BugFound(f"expected both transactions to commit, actual errors {sqlstates}")


run_reproduction(reproduce_bug)
