"""WAIT11, WAIT13: a deadlock of two rows is never detected, and pg_locks shows no row lock.

All sessions have quorate.on_conflict = wait. Two transactions update two rows in opposite orders.

Trigger: the replies of the storage nodes take 120 ms. Commits and waits still work, but a listing
of the claims ends after 100 ms without any reply. The control delays them by 20 ms.
"""
import argparse
import concurrent.futures

import psycopg
from harness import BugFound, run_reproduction, start_cluster

TIMEOUT_SECONDS = 15


def update_row(connection: psycopg.Connection, row_id: int) -> str | None:
    """Returns the SQLSTATE of a failure."""
    try:
        connection.execute(f"UPDATE accounts SET balance = balance + 1 WHERE id = {row_id}")
    except psycopg.Error as error:
        return error.sqlstate
    return None


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        connections = [
            cluster.open_connection(index, options="-c quorate.on_conflict=wait")
            for index in (0, 1)
        ]
        connections[0].execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        connections[0].execute("INSERT INTO accounts VALUES (0, 0), (1, 0)")
        delay_ms = 20 if options.control else 120
        cluster.run_cli(
            "cluster", "fault", "delay", "storage", "--peers", "writers", "--ms", delay_ms
        )
        for row_id, connection in enumerate(connections):
            connection.execute(f"SET statement_timeout = '{TIMEOUT_SECONDS}s'")
            connection.execute("BEGIN")
            if sqlstate := update_row(connection, row_id):
                raise RuntimeError(f"the first update of row {row_id} failed with {sqlstate}")
        with cluster.open_connection() as observer:
            query = "SELECT count(*) FROM pg_locks WHERE locktype = 'tuple'"
            lock_count = observer.execute(query).fetchone()[0]
        with concurrent.futures.ThreadPoolExecutor() as pool:
            sqlstates = list(pool.map(update_row, connections, [1, 0]))
    if "40P01" not in sqlstates or lock_count != 2:
        raise BugFound(
            f"expected 2 tuple locks in pg_locks and one 40P01 within {TIMEOUT_SECONDS} s, "
            f"actual {lock_count} locks and {sqlstates}"
        )


run_reproduction(reproduce_bug)
