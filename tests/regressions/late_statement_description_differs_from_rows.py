"""During ADD COLUMN, a Describe (statement) after a Flush differs from the rows of the portal.

The client sends Parse, Bind, Describe (portal) and Flush, and then Describe (statement), Execute
and Sync. An error is accepted. --control describes the portal both times.
"""
import argparse
import os
import socket
from concurrent.futures import ThreadPoolExecutor

from described_statement_differs_from_portal_rows import (
    BIND, EXECUTE, PARSE, add_columns, encode_message, exchange_messages)
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    describe = encode_message(b"D", b"PC_1\0" if options.control else b"S\0")
    with start_cluster(options, "--writers", 2) as cluster, ThreadPoolExecutor() as executor:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE parcels (id int PRIMARY KEY)")
        connection.execute("INSERT INTO parcels VALUES (1)")
        reader = cluster.open_connection()
        raw_socket = socket.socket(fileno=os.dup(reader.pgconn.socket))
        raw_socket.settimeout(30)
        stream = raw_socket.makefile("rwb")
        migration = executor.submit(add_columns, connection)
        mismatches = []
        while not migration.done():
            messages = PARSE + BIND + encode_message(b"D", b"PC_1\0") + encode_message(b"H")
            column_counts = exchange_messages(stream, messages, b"TE")
            messages = describe + EXECUTE + encode_message(b"S")
            column_counts += exchange_messages(stream, messages, b"Z")
            if len(set(column_counts)) > 1:
                mismatches.append(column_counts)
        migration.result()
        if mismatches:
            raise BugFound(
                f"{len(mismatches)} rows differ from their description, first {mismatches[0]}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
