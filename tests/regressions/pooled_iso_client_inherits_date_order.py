"""Behind pgbouncer, a client that starts with DateStyle=ISO inherits another's date order.

The script sends the statements of the shared server connection, and then uses pgbouncer, which must
be on PATH. --control omits the other client's SET.
"""
import argparse
import contextlib
import os
from unittest import mock

import psycopg
from harness import BugFound, run_reproduction, start_cluster
from pgbouncer_disables_ambiguous_date_check import start_pgbouncer

DATES_BY_ORDER = {"MDY": "2003-02-01", "DMY": "2003-01-02", "YMD": "2002-01-03"}


def check_copy(connection: psycopg.Connection, text: str, expected: str) -> None:
    """expected is the date that COPY stores for text, or the SQLSTATE 22007."""
    actual = "22007"
    with contextlib.suppress(psycopg.errors.InvalidDatetimeFormat):
        with connection.cursor().copy("COPY deliveries FROM STDIN") as copy:
            copy.write(text)
        (actual,) = connection.execute(
            "DELETE FROM deliveries RETURNING due_date::text", prepare=False
        ).fetchone()
    if actual != expected:
        raise BugFound(f"expected {expected} from COPY of {text}, got {actual}")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE deliveries (due_date date)")
        with start_pgbouncer(options, cluster.dsns[0], "default_pool_size = 1") as pool_port:
            default_client = cluster.open_connection(port=pool_port)
            for startup_style in ("ISO", "iso"):
                with mock.patch.dict(os.environ, PGDATESTYLE=startup_style):
                    iso_client = cluster.open_connection(port=pool_port)
                    other_client = cluster.open_connection(port=pool_port)
                for order, date in DATES_BY_ORDER.items():
                    if not options.control:
                        other_client.execute(f"SET DateStyle = {order}")
                    check_copy(iso_client, "02/01/03", "22007")
                    check_copy(other_client, "02/01/03", "22007" if options.control else date)
                    check_copy(iso_client, "020103", "22007")
                    if order == "YMD" and not options.control:
                        check_copy(iso_client, "02-Jan-03", "22007")
                    check_copy(iso_client, "2027-01-02", "2027-01-02")
                    check_copy(default_client, "01/13/2027", "2027-01-13")
                    check_copy(default_client, "02/01/03", "22007")
        if not options.control:
            connection.execute("SET DateStyle = MDY")
        connection.execute("SET DateStyle='ISO';")
        check_copy(connection, "02/01/2027", "22007")


run_reproduction(reproduce_bug)
