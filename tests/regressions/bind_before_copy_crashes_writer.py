"""A Bind without an Execute, followed by COPY FROM in one pipeline, ends the writer.

With --control, an Execute follows the Bind.
"""
import argparse
import os
import socket
import struct

import psycopg

from harness import BugFound, run_reproduction, start_cluster


def encode_message(message_type: bytes, body: bytes = b"") -> bytes:
    return message_type + struct.pack("!I", len(body) + 4) + body


def encode_statement(sql: bytes, portal_name: bytes, executes: bool) -> bytes:
    return (encode_message(b"P", b"\0" + sql + bytes(3))
            + encode_message(b"B", portal_name + bytes(8))
            + (encode_message(b"E", portal_name + bytes(5)) if executes else b""))


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection, other_connection = cluster.open_connection(), cluster.open_connection()
        connection.execute("CREATE TABLE parcels (id int PRIMARY KEY)")
        client_socket = socket.socket(fileno=os.dup(connection.fileno()))
        client_socket.settimeout(30)
        client_socket.sendall(
            encode_statement(b"SELECT 1", b"query", executes=options.control)
            + encode_statement(b"COPY parcels FROM STDIN", b"", executes=True)
            + encode_message(b"S") + encode_message(b"d", b"1\n") + encode_message(b"c")
            + encode_message(b"S"))
        response = b""
        while not response.endswith(encode_message(b"Z", b"I")):
            if not (chunk := client_socket.recv(4096)):
                break
            response += chunk
        try:
            actual_rows = other_connection.execute("SELECT id FROM parcels").fetchall()
        except psycopg.OperationalError as error:
            writer_pid = cluster.get_nodes()["writer-1"]["pid"]
            raise BugFound(f"expected COPY 1, actual: another connection was closed, and the pid "
                           f"of writer-1 is {writer_pid}") from error
        if actual_rows != [(1,)] or b"COPY 1" not in response:
            raise BugFound(f"expected COPY 1 and [(1,)], actual {response!r} and {actual_rows}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
