"""A reader that begins like a lost migration counts as its retry, and freezes the table.

The client of the migration has disconnected. An open insert into that table then gets 40001, and so
does a waiting session that uses only another table. --control gives the reader another query text.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE reports (id int); CREATE TABLE counters (id int PRIMARY KEY, total int);
    INSERT INTO counters VALUES (1, 0), (2, 0)"""
FIRST_QUERY = "TABLE reports"
INSERT = "INSERT INTO reports VALUES (1)"
UPDATE = "UPDATE counters SET total = total + 1 WHERE id = {}"


def lose_migration(cluster: Cluster, rival: psycopg.Connection) -> None:
    with cluster.open_connection() as migrator:
        for sql in ("BEGIN ISOLATION LEVEL REPEATABLE READ", FIRST_QUERY):
            migrator.execute(sql)
        rival.execute(INSERT)
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            migrator.execute("TRUNCATE reports")
            migrator.execute("COMMIT")
            raise RuntimeError("the migration has committed")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        rival, waiter = (
            cluster.open_connection(options="-c quorate.on_conflict=wait") for _ in range(2))
        inserter, reader = cluster.open_connection(), cluster.open_connection()
        rival.execute(SCHEMA)
        lose_migration(cluster, rival)
        inserter.execute(f"BEGIN; {INSERT}")
        waiter.execute(f"BEGIN; {UPDATE.format(1)}")
        for sql in ("BEGIN", "SELECT FROM reports" if options.control else FIRST_QUERY, "COMMIT"):
            reader.execute(sql)
        rival.execute(UPDATE.format(2))
        failures = []
        for connection, sql in ((inserter, "COMMIT"), (waiter, UPDATE.format(2))):
            try:
                connection.execute(sql)
            except psycopg.errors.SerializationFailure as error:
                failures.append(f"{sql}: {error.diag.message_primary}")
    if failures:
        raise BugFound(f"expected no 40001, got {failures}")


run_reproduction(reproduce_bug)
