"""A view's regtype::text ignores the search_path of its reader.

--control runs the query without the view.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        query = "SELECT 'state'::regtype::text"
        connection.execute("CREATE SCHEMA tenant; SET search_path = tenant")
        connection.execute(f"CREATE TYPE state AS ENUM (); CREATE VIEW type_names AS {query}")
        row = connection.execute(query if options.control else "TABLE type_names").fetchone()
        if row != ("state",):
            raise BugFound(f"expected state, got {row}")


run_reproduction(reproduce_bug)
