"""FEED1: an acknowledged insert is missing from the change feed.

Three disks stall, and a commit gets 08007. Its lane of the feed is then given to the next commit,
although its attempt is undecided. Both commit when the disks resume.

Trigger: the writer has several threads, so the second commit is rebased. --control gives it one.
"""
import argparse
import concurrent.futures
import contextlib

import psycopg
from harness import BugFound, TriggerMissed, run_reproduction, start_cluster

SETUP = """CREATE TABLE scans (id int); CREATE TABLE charges (id int);
CREATE PUBLICATION feed FOR ALL TABLES"""
CHANGES = """SELECT count(*) FROM pg_logical_slot_peek_changes('feed', NULL, NULL)
WHERE data LIKE '%charges: INSERT%'"""


def reproduce_bug(options: argparse.Namespace) -> None:
    thread_count = 1 if options.control else 3
    with (start_cluster(options, "--writers", 1, "--writer-threads", thread_count) as cluster,
          concurrent.futures.ThreadPoolExecutor() as pool):
        first, second = cluster.open_connection(), cluster.open_connection()
        first.execute(SETUP)
        first.execute("SELECT pg_create_logical_replication_slot('feed', 'test_decoding')")
        for table in ("scans", "charges"):
            second.execute(f"INSERT INTO {table} VALUES (0)")
        cluster.run_cli("cluster", "fault", "stall-disk", "storage-1,storage-2,storage-3")
        error = pool.submit(first.execute, "INSERT INTO scans VALUES (1)").exception()
        if not isinstance(error, psycopg.errors.TransactionResolutionUnknown):
            raise TriggerMissed(f"expected 08007, got {error!r}")
        insertion = pool.submit(second.execute, "INSERT INTO charges VALUES (1)")
        cluster.run_cli("cluster", "fault", "heal")
        with contextlib.suppress(psycopg.OperationalError):
            insertion.result()
        first.execute("SET quorate.read_consistency = strong")
        (row_count,) = first.execute("SELECT count(*) FROM charges").fetchone()
        (change_count,) = first.execute(CHANGES).fetchone()
    if change_count != row_count:
        raise BugFound(f"expected {row_count} changes, got {change_count}")


run_reproduction(reproduce_bug)
