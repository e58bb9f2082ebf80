"""An unprepared query with the messages of node's pg-cursor gets 0A000 during ADD COLUMN.

pg-cursor sends Parse, Bind, Describe and Flush, and Execute after the RowDescription. --control
sends the Execute with the other messages.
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


OPEN_PORTAL = (
    encode_message(b"P", b"\0SELECT * FROM parcels\0" + bytes(2))
    + encode_message(b"B", b"C_1\0\0" + bytes(6))
    + encode_message(b"D", b"PC_1\0")
)
EXECUTE_PORTAL = encode_message(b"E", b"C_1\0" + struct.pack("!i", 100))


def exchange_messages(stream: BinaryIO, messages: bytes, final_types: bytes) -> list[str]:
    """Returns the SQLSTATEs of the responses up to the first with a type in final_types."""
    stream.write(messages)
    stream.flush()
    sqlstates = []
    while True:
        message_type, length = struct.unpack("!ci", stream.read(5))
        body = stream.read(length - 4)
        if message_type == b"E":
            sqlstates += [field[1:].decode() for field in body.split(b"\0") if field[:1] == b"C"]
        if message_type in final_types:
            return sqlstates


def add_columns(connection: psycopg.Connection) -> None:
    for index in range(COLUMN_COUNT):
        connection.execute(f"ALTER TABLE parcels ADD COLUMN column_{index} int")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster, ThreadPoolExecutor() as executor:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE parcels (id int PRIMARY KEY)")
        connection.execute("INSERT INTO parcels VALUES (1)")
        reader = cluster.open_connection()
        reader_socket = socket.socket(fileno=os.dup(reader.fileno()))
        reader_socket.settimeout(30)
        stream = reader_socket.makefile("rwb")
        migration = executor.submit(add_columns, connection)
        sqlstates = []
        while not migration.done():
            messages = EXECUTE_PORTAL + encode_message(b"S")
            exchange_messages(stream, encode_message(b"Q", b"BEGIN\0"), b"Z")
            if options.control:
                messages = OPEN_PORTAL + messages
            else:
                sqlstates += exchange_messages(stream, OPEN_PORTAL + encode_message(b"H"), b"TE")
            sqlstates += exchange_messages(stream, messages, b"Z")
            exchange_messages(stream, encode_message(b"Q", b"ROLLBACK\0"), b"Z")
        migration.result()
        if sqlstates:
            raise BugFound(
                f"expected no error during {COLUMN_COUNT} ADD COLUMN statements, "
                f"got {len(sqlstates)} with SQLSTATEs {sorted(set(sqlstates))}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
