"""Blocks of ids overlap although a row lock orders the transactions that reserve them.

Each updates one row and then calls setval(s, nextval(s) + 9). The control adds an advisory lock.
"""
import argparse
import collections
import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        cluster.open_connection().execute(
            "CREATE SEQUENCE ids; CREATE TABLE label (id bigint);"
            "CREATE TABLE mutex (id int PRIMARY KEY, use_count int);"
            "INSERT INTO mutex VALUES (1, 0)"
        )
        transaction = (
            "BEGIN ISOLATION LEVEL READ COMMITTED;"
            + ("SELECT pg_advisory_xact_lock(1);" if options.control else "")
            + "UPDATE mutex SET use_count = use_count + 1; INSERT INTO label {}; COMMIT"
        )
        queries = [
            "SELECT generate_series(last_id - 9, last_id)"
            " FROM (SELECT setval('ids', nextval('ids') + 9) AS last_id) AS block",
            "SELECT nextval('ids')",
        ]

        def run_client(client_index: int) -> None:
            connection = cluster.open_connection(client_index % 2)
            for _ in range(100):
                with contextlib.suppress(psycopg.errors.SerializationFailure):
                    connection.execute(transaction.format(queries[client_index // 2]))
                connection.execute("ROLLBACK")

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(run_client, range(4)))
        rows = cluster.open_connection().execute("TABLE label").fetchall()
        repeated_count = sum(count > 1 for count in collections.Counter(rows).values())
        if repeated_count:
            raise BugFound(f"expected unique ids, got {repeated_count} repeated ones")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
