"""An error later in a pipeline undoes the acknowledged DISCARD ALL at its start.

The previous user's search_path returns, so the next user of a pooled connection writes to that
tenant's table. PostgreSQL 15 commits DISCARD ALL at once. --control omits the failing statement.
"""
import argparse
import contextlib

import psycopg

from harness import BugFound, run_reproduction, start_cluster


def check_session_reset(connection: psycopg.Connection, has_error: bool) -> None:
    connection.execute(
        "CREATE SCHEMA tenant; CREATE TABLE tenant.charges (id integer PRIMARY KEY);"
        " CREATE TABLE charges (id integer PRIMARY KEY); INSERT INTO charges VALUES (1)"
    )
    connection.execute("SET search_path = tenant")
    with contextlib.suppress(psycopg.errors.UniqueViolation), connection.pipeline():
        reset = connection.execute("DISCARD ALL")
        connection.execute("INSERT INTO charges VALUES (%s)", [1 if has_error else 3])
    connection.execute("INSERT INTO charges VALUES (2)")
    if connection.execute("SELECT id FROM tenant.charges").fetchall():
        raise BugFound(
            f"expected charge 2 in public.charges after the command tag {reset.statusmessage!r},"
            " but it is in tenant.charges"
        )


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--segments", 4) as cluster:
        check_session_reset(cluster.open_connection(), has_error=not options.control)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
