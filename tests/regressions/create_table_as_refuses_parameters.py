"""CREATE TABLE AS fails with 42P02 if its query has a parameter.

--control writes the values as literals.
"""
import argparse

import psycopg

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE parcels (id int PRIMARY KEY, sent date)")
        connection.execute("INSERT INTO parcels VALUES (1, '2026-01-01'), (2, '2026-06-01')")
        cursor = psycopg.ClientCursor(connection) if options.control else connection.cursor()
        for day, expected in [("2026-03-01", [(1, 7)]), ("2026-09-01", [(1, 7), (2, 7)])]:
            try:
                # The driver declares the type of the number, and not that of the string.
                cursor.execute(
                    "CREATE TABLE archive AS SELECT id, %s AS batch FROM parcels WHERE sent < %s",
                    (7, day),
                )
            except psycopg.Error as error:
                raise BugFound(f"expected a table, got {error.sqlstate}: {error}") from error
            rows = connection.execute("SELECT * FROM archive ORDER BY id").fetchall()
            if rows != expected:
                raise BugFound(f"expected {expected}, got {rows}")
            connection.execute("DROP TABLE archive")


run_reproduction(reproduce_bug)
