"""WAIT1, WAIT11: a single INSERT deadlocks with a transaction that uses a single row.

All sessions have quorate.on_conflict = wait. A transaction updates a user, and then deletes it or
changes its email. Meanwhile, another session inserts a user with the old email. In PostgreSQL, the
INSERT waits, and both commit.

Trigger: the INSERT arrives between the two statements. It claims the unique key and then waits for
the row, while the holder has the row and needs the key. In the control, it arrives after both.
"""
import argparse
import concurrent.futures
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

RELEASES = [
    "DELETE FROM users WHERE name = 'old'",
    "UPDATE users SET email = NULL WHERE name = 'old'",
]


def execute_statement(connection: psycopg.Connection, statement: str) -> str | None:
    """Returns the SQLSTATE of a failure."""
    try:
        connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def run_case(cluster: Cluster, release: str, is_control: bool) -> list[str | None]:
    holder, inserter = (
        cluster.open_connection(index, options="-c quorate.on_conflict=wait") for index in (0, 1)
    )
    with holder, inserter, concurrent.futures.ThreadPoolExecutor() as pool:
        holder.execute("DELETE FROM users; INSERT INTO users (name, email) VALUES ('old', 'a')")
        holder.execute("BEGIN")
        holder.execute("UPDATE users SET is_active = false WHERE name = 'old'")
        if is_control:
            holder.execute(release)
        insert = pool.submit(
            execute_statement, inserter, "INSERT INTO users (name, email) VALUES ('new', 'a')"
        )
        time.sleep(0.5)
        holder_sqlstate = execute_statement(holder, release)
        holder.execute("COMMIT")
        return [holder_sqlstate, insert.result()]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        with cluster.open_connection() as connection:
            connection.execute(
                "CREATE TABLE users (id serial PRIMARY KEY, name text, email text UNIQUE,"
                " is_active bool)"
            )
        results = {release: run_case(cluster, release, options.control) for release in RELEASES}
    if any(any(sqlstates) for sqlstates in results.values()):
        raise BugFound(f"expected no error, actual errors of the holder and the INSERT: {results}")


run_reproduction(reproduce_bug)
