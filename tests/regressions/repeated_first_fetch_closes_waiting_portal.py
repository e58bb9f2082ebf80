"""Under on_conflict = wait, a portal whose condition writes got 34000 at its second Execute.

Its first Execute had a row limit, and was repeated because it had waited for a changed row.

--control ends the rival's transaction before the first Execute.
"""
import argparse
import os
import socket
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster
from suspended_portal_reads_two_snapshots import encode_execute, encode_message, encode_query

SCHEMA = """
    CREATE TABLE jobs (id int PRIMARY KEY, version int); INSERT INTO jobs VALUES (1, 0), (2, 0);
    CREATE TABLE runs (id int);
    CREATE FUNCTION record_run(id int) RETURNS bool LANGUAGE sql
      AS 'INSERT INTO runs VALUES (id) RETURNING true'"""
QUERY = b"SELECT version FROM jobs WHERE record_run(id) FOR UPDATE"
WAITER_QUERY = "SELECT FROM pg_stat_activity WHERE pg_blocking_pids(pid) <> '{}'"
TIMEOUT_SECONDS = 60


def commit_after_waiter(rival: psycopg.Connection, observer: psycopg.Connection) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS / 2
    while observer.execute(WAITER_QUERY).rowcount == 0 and time.monotonic() < deadline:
        time.sleep(0.05)
    rival.execute("COMMIT")


def fetch_versions(worker: psycopg.Connection) -> list[int]:
    versions = []
    with socket.socket(fileno=os.dup(worker.fileno())) as channel:
        channel.settimeout(TIMEOUT_SECONDS)
        stream = channel.makefile("rwb")
        stream.write(encode_query(QUERY, b"batch", 1) + encode_execute(b"batch")
                     + encode_message(b"S"))
        stream.flush()
        while (kind := stream.read(1)) != b"Z":
            body = stream.read(int.from_bytes(stream.read(4), "big") - 4)
            if kind == b"E":
                raise BugFound(f"expected all rows, got {versions} and then {body!r}")
            if kind == b"D":
                versions.append(int(body[6:]))
        stream.read(5)
    return versions


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        worker, rival, observer = (
            cluster.open_connection(options="-c quorate.on_conflict=wait") for _ in range(3))
        worker.execute(SCHEMA)
        worker.execute("BEGIN")
        rival.execute("BEGIN; UPDATE jobs SET version = 1 WHERE id = 1")
        if options.control:
            rival.execute("COMMIT")
        else:
            threading.Thread(target=commit_after_waiter, args=(rival, observer)).start()
        if (versions := fetch_versions(worker)) != [1, 0]:
            raise BugFound(f"expected the versions [1, 0], got {versions}")


run_reproduction(reproduce_bug)
