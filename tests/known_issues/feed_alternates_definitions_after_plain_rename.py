"""After a RENAME COLUMN that changes no row, the feed can send the old name after the new one.

A PostgreSQL subscriber stops at the first row with the new name, and its operator renames the
column there. It then stops again at a row with the old name. PostgreSQL sends all old rows first.

Depends on timing. --control also inserts a row in the renaming transaction.
"""
import argparse
import contextlib
import re
import threading
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

RENAME_COUNT = 100
WRITER_COUNT = 3


def insert_scans(cluster: Cluster, writer_index: int, stop: threading.Event) -> None:
    with cluster.open_connection(writer_index) as connection:
        while not stop.is_set():
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                connection.execute("INSERT INTO scans DEFAULT VALUES")


def reproduce_bug(options: argparse.Namespace) -> None:
    arguments = ["--writers", WRITER_COUNT, "--writer-threads", 2]
    with start_cluster(options, *arguments) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE scans (code_0 int); CREATE TABLE migrations (id int)")
        connection.execute("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
        # writer-3 then applies a renaming before earlier inserts of writer-2.
        cluster.run_cli(
            "cluster", "fault", "delay", "writer-2,storage", "--peers", "writer-3", "--ms", 10)
        stop = threading.Event()
        threads = [
            threading.Thread(target=insert_scans, args=[cluster, index % WRITER_COUNT, stop])
            for index in range(3 * WRITER_COUNT)
        ]
        for thread in threads:
            thread.start()
        suffix = "; INSERT INTO migrations DEFAULT VALUES" if options.control else ""
        try:
            for index in range(RENAME_COUNT):
                migration = f"ALTER TABLE scans RENAME code_{index} TO code_{index + 1}"
                connection.execute(migration + suffix)
                time.sleep(0.003)
        finally:
            stop.set()
            for thread in threads:
                thread.join()
        changes = connection.execute(
            "SELECT data FROM pg_logical_slot_get_changes('s', NULL, NULL)")
        versions = [int(match[1]) for data, in changes if (match := re.search(r"code_(\d+)", data))]
    reverted = {earlier for earlier, later in zip(versions, versions[1:]) if later < earlier}
    if reverted:
        raise BugFound(f"expected no old column name after a new one, got that for "
                       f"{len(reverted)} of {RENAME_COUNT} renamings")


run_reproduction(reproduce_bug)
