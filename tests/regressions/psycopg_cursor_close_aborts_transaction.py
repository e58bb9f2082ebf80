"""CLI4: closing an unexecuted psycopg server cursor fails with 42P01 and aborts the transaction.

psycopg queries pg_catalog.pg_cursors first. The control executes the cursor before closing it.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE parcels (id integer PRIMARY KEY)")
        failures = []
        try:
            with connection.transaction(), connection.cursor("export") as cursor:
                connection.execute("INSERT INTO parcels VALUES (1)")
                if options.control:
                    cursor.execute("SELECT id FROM parcels")
        except psycopg.errors.UndefinedTable as error:
            failures.append(f"expected a commit, got 42P01 ({error.diag.message_primary})")
        if not options.control:
            try:
                with connection.cursor("export", withhold=True) as cursor:
                    cursor.execute("SELECT 1 / id FROM generate_series(0, 1) id")
            except psycopg.Error as error:
                if error.sqlstate != "22012":
                    failures.append(f"expected 22012 from a failed DECLARE, got {error.sqlstate}")
        if failures:
            raise BugFound("; ".join(failures))


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
