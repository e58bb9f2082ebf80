"""FEED1: a consumer that lagged while 0.4.0 renamed its publication skipped the earlier commits.

tests/compatibility/renamed_publications.sql has the history. --control reads only the publications
that were never renamed.
"""
import argparse
from typing import Any

import psycopg
from harness import BugFound, run_reproduction
from support.fixtures import extract_cluster

# An Insert message has its type, the table, "N", the column count, "t" and the size of the id.
ID_OFFSET = 13


def check_inserted_ids(
    connection: psycopg.Connection[Any], publication_name: str, expected_ids: list[int]
) -> None:
    rows = connection.execute(
        "SELECT data FROM pg_logical_slot_peek_binary_changes('lagging', NULL, NULL,"
        f" 'proto_version', '1', 'publication_names', '{publication_name}')").fetchall()
    actual_ids = [
        int(data[ID_OFFSET:ID_OFFSET + data[ID_OFFSET - 1]]) for (data,) in rows if data[:1] == b"I"
    ]
    if actual_ids != expected_ids:
        raise BugFound(f"{publication_name}: expected the ids {expected_ids}, got {actual_ids}")


def reproduce_bug(options: argparse.Namespace) -> None:
    with extract_cluster(options, "ac15da91/renamed_publications_cluster.tar.xz") as cluster:
        cluster.start_nodes()
        connection = cluster.open_connection()
        check_inserted_ids(connection, "directory", [34])
        check_inserted_ids(connection, "payroll", [33])
        if options.control:
            return
        check_inserted_ids(connection, "billing_v3", [1, 2, 3, 4, 5, 6])
        check_inserted_ids(connection, "shipping", [11, 12])
        connection.execute("ALTER PUBLICATION billing_v3 RENAME TO billing_v4")
        connection.execute("INSERT INTO charges VALUES (7)")
        check_inserted_ids(connection, "billing_v4", [1, 2, 3, 4, 5, 6, 7])
        check_inserted_ids(connection, "shipping", [11, 12])
        check_inserted_ids(connection, "directory", [34])


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
