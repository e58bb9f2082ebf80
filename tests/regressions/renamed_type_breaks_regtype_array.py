"""A regtype[] literal in a default keeps the old name of a renamed type.

--control omits the rename.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TYPE status AS ENUM ('new')")
        connection.execute("CREATE TABLE fields (kinds regtype[] DEFAULT '{status}')")
        if not options.control:
            connection.execute("ALTER TYPE status RENAME TO parcel_status")
        try:
            connection.execute("INSERT INTO fields DEFAULT VALUES")
        except psycopg.errors.UndefinedObject as error:
            raise BugFound(f"expected one row, got: {error.diag.message_primary}") from error


run_reproduction(reproduce_bug)
