"""Behind pgbouncer, a client that starts with DateStyle=ISO inherits another's date order.

The script sends the statements of the shared server connection. --control omits the first client's.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        if not options.control:
            connection.execute("SET DateStyle = MDY")
        connection.execute("SET DateStyle='ISO';")
        connection.execute("CREATE TABLE deliveries (due_date date)")
        with contextlib.suppress(psycopg.errors.InvalidDatetimeFormat):
            with connection.cursor().copy("COPY deliveries FROM STDIN") as copy:
                copy.write("02/01/2027")
            raise BugFound("expected 22007 for 02/01/2027, but COPY stored it")


run_reproduction(reproduce_bug)
