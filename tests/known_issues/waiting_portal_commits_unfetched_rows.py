"""Under on_conflict = wait, a portal commits the writes of rows that it has not fetched (RD11).

A named portal without a locking clause calls a function that inserts a charge for each of three
rows. The client executes it with a row limit of 1, as JDBC's setFetchSize does, and commits.
PostgreSQL 15 commits one charge.

--control uses on_conflict = replay.
"""
import argparse
import os
import socket
import struct

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE parcels (id int PRIMARY KEY);
    INSERT INTO parcels VALUES (1), (2), (3);
    CREATE TABLE charges (parcel_id int);
    CREATE FUNCTION add_charge(id int) RETURNS int
      LANGUAGE sql AS 'INSERT INTO charges VALUES (id) RETURNING parcel_id'"""


def encode_message(message_type: bytes, body: bytes = b"") -> bytes:
    return message_type + struct.pack("!i", len(body) + 4) + body


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        policy = "replay" if options.control else "wait"
        connection = cluster.open_connection(
            options=f"-c quorate.on_conflict={policy}", sslmode="disable")
        connection.execute(SCHEMA)
        connection.execute("BEGIN")
        stream = socket.socket(fileno=os.dup(connection.pgconn.socket))
        stream.settimeout(20)
        stream.sendall(
            encode_message(b"P", b"\0SELECT add_charge(id) FROM parcels ORDER BY id\0\0\0")
            + encode_message(b"B", b"batch\0\0" + bytes(6))
            + encode_message(b"E", b"batch\0" + struct.pack("!i", 1))
            + encode_message(b"S"))
        reader, message_types = stream.makefile("rb"), b""
        while not message_types.endswith(b"Z"):
            message_type, length = struct.unpack("!ci", reader.read(5))
            reader.read(length - 4)
            message_types += message_type
        connection.execute("COMMIT")
        charges = connection.execute("TABLE charges").fetchall()
        if len(charges) != (row_count := message_types.count(b"D")):
            raise BugFound(f"expected {row_count} charge for the fetched rows, actual {charges}")


run_reproduction(reproduce_bug)
