"""During ADD COLUMN, the DataRow of a flushed portal has more columns than its RowDescription.

The client sends Parse, Bind, Describe (statement) and Flush, and then Execute and Sync. An error
is accepted. --control describes the portal instead.
"""
import argparse
import os
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from typing import BinaryIO

import psycopg
from harness import BugFound, run_reproduction, start_cluster

COLUMN_COUNT = 300


def encode_message(message_type: bytes, body: bytes = b"") -> bytes:
    return message_type + struct.pack("!i", len(body) + 4) + body


PARSE = encode_message(b"P", b"\0SELECT * FROM parcels\0" + bytes(2))
BIND = encode_message(b"B", b"C_1\0\0" + bytes(6))
EXECUTE = encode_message(b"E", b"C_1\0" + bytes(4))


def exchange_messages(stream: BinaryIO, messages: bytes, final_types: bytes) -> list[int]:
    """Returns the column counts of the responses up to the first with a type in final_types."""
    stream.write(messages)
    stream.flush()
    column_counts = []
    while True:
        message_type, length = struct.unpack("!ci", stream.read(5))
        body = stream.read(length - 4)
        if message_type in b"TD":
            column_counts += struct.unpack_from("!h", body)
        if message_type in final_types:
            return column_counts


def add_columns(connection: psycopg.Connection) -> None:
    for index in range(COLUMN_COUNT):
        connection.execute(f"ALTER TABLE parcels ADD COLUMN column_{index} int")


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
            messages = PARSE + BIND + describe + encode_message(b"H")
            column_counts = exchange_messages(stream, messages, b"TE")
            column_counts += exchange_messages(stream, EXECUTE + encode_message(b"S"), b"Z")
            if len(set(column_counts)) > 1:
                mismatches.append(column_counts)
        migration.result()
        if mismatches:
            raise BugFound(
                f"{len(mismatches)} rows differ from their description, first {mismatches[0]}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
