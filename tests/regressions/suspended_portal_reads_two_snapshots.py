"""One SELECT of a READ COMMITTED one-shot pipeline returns half of another transaction.

The pipeline executes a portal for one row, runs two other queries, fetches the portal's other
rows and updates a row. Another client keeps moving 1 from the first account to the last.

Expected: the balances that the portal returns add up to 0.
--control runs the pipeline at REPEATABLE READ.
"""
import argparse
import contextlib
import os
import socket
import struct
import threading
from typing import BinaryIO

import psycopg

from harness import BugFound, run_reproduction, start_cluster

ACCOUNT_COUNT = 40


def encode_message(kind: bytes, body: bytes = b"") -> bytes:
    return kind + struct.pack("!I", len(body) + 4) + body


def encode_execute(portal: bytes, row_limit: int = 0) -> bytes:
    return encode_message(b"E", portal + struct.pack("!xI", row_limit))


def encode_query(sql: bytes, portal: bytes = b"", row_limit: int = 0) -> bytes:
    return (encode_message(b"P", b"\0" + sql + bytes(3)) + encode_message(b"B", portal + bytes(8))
            + encode_execute(portal, row_limit))


def fetch_balances(stream: BinaryIO) -> list[int]:
    stream.write(encode_query(b"SELECT balance FROM accounts", b"report", 1)
                 + encode_query(b"SELECT i FROM generate_series(1, 500000) i WHERE i < 0")
                 + encode_query(b"SELECT 1 WHERE false") + encode_execute(b"report")
                 + encode_query(b"UPDATE accounts SET note = note WHERE id = 2")
                 + encode_message(b"S"))
    stream.flush()
    balances = []
    while True:
        kind, length = struct.unpack("!cI", stream.read(5))
        body = stream.read(length - 4)
        if kind == b"D":
            balances.append(int(body[6:]))
        elif kind == b"E":
            raise RuntimeError(f"the pipeline failed with {body!r}")
        elif kind == b"Z":
            return balances


def run_transfers(connection: psycopg.Connection) -> None:
    with contextlib.suppress(psycopg.OperationalError):
        while True:
            connection.execute(
                "UPDATE accounts SET balance = balance - 1 WHERE id = 1;"
                f"UPDATE accounts SET balance = balance + 1 WHERE id = {ACCOUNT_COUNT}")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--cache-mb", 64) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text)")
        connection.execute("INSERT INTO accounts SELECT id, 0, repeat('x', 1000) "
                           f"FROM generate_series(1, {ACCOUNT_COUNT}) id")
        level = "repeatable read" if options.control else "read committed"
        connection.execute(f"SET default_transaction_isolation = '{level}'")
        threading.Thread(target=run_transfers, args=(cluster.open_connection(),)).start()
        channel = socket.socket(fileno=os.dup(connection.fileno()))
        channel.settimeout(60)
        stream = channel.makefile("rwb")
        totals = [sum(fetch_balances(stream)) for _ in range(10)]
        if any(totals):
            raise BugFound(f"expected a total of 0 from every SELECT; actual {totals}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
