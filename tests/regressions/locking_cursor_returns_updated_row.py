"""A FOR UPDATE cursor returns a row that its transaction has updated to the same values.

PostgreSQL 15 skips every row that the transaction has updated since DECLARE. --control assigns a
value that differs from the stored one.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE shipments (id int PRIMARY KEY, status int)")
        connection.execute("INSERT INTO shipments VALUES (1, 1), (2, 2)")
        connection.execute("BEGIN")
        connection.execute("DECLARE c CURSOR FOR SELECT * FROM shipments ORDER BY id FOR UPDATE")
        connection.execute("UPDATE shipments SET status = %s", (3 if options.control else 2,))
        rows = connection.execute("FETCH ALL c").fetchall()
        if rows:
            raise BugFound(f"expected no row after an UPDATE of every row, got {rows}")


run_reproduction(reproduce_bug)
