"""FEED15: pg_replication_slot_advance is stored at once if it starts a pipelined transaction.

A consumer has peeked changes. It sends the advance and the INSERT that copies them in one pipeline,
which is one implicit transaction up to its Sync, and fetches each result by a Flush. An INSERT
fails, but the position is stored, so the retry finds no changes.
--control sends the INSERT before the advance.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster

PEEK_CHANGES = """SELECT data FROM pg_logical_slot_peek_changes('s', NULL, NULL)
    WHERE data LIKE 'table public.charges:%'"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE charges (id int PRIMARY KEY);"
                           "CREATE TABLE warehouse (data text NOT NULL);"
                           "CREATE PUBLICATION p FOR TABLE charges")
        connection.execute("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
        connection.execute("INSERT INTO charges VALUES (1), (2)")
        lsn, = connection.execute("SELECT pg_current_wal_lsn()::text").fetchall()[0]
        statements = [f"SELECT pg_replication_slot_advance('s', '{lsn}')",
                      "INSERT INTO warehouse VALUES ('first change') RETURNING data"]
        if options.control:
            statements.reverse()
        with contextlib.suppress(psycopg.errors.NotNullViolation), connection.pipeline():
            for statement in [*statements, "INSERT INTO warehouse VALUES (NULL)"]:
                connection.execute(statement).fetchall()
        copied_count = len(connection.execute("TABLE warehouse").fetchall())
        if copied_count:
            raise RuntimeError("the pipeline was not rolled back")
        change_count = len(connection.execute(PEEK_CHANGES).fetchall())
        if change_count != 2:
            raise BugFound(f"expected 2 changes after the failed transaction, got {change_count}")


run_reproduction(reproduce_bug)
