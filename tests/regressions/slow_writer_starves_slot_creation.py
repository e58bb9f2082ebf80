"""FEED14, FEED7: pg_current_wal_lsn() and the creation of a slot must not starve.

A consumer follows light traffic on one writer. The messages of another writer are delayed by 100
ms, so its commits take 0.2 to 0.4 s. Nearly every batch that it tries to append then loses to that
of the consumer, and both calls retry without a limit. Depends on timing.

With --control, the same writer is delayed, but no consumer is connected.
"""
import argparse
import threading
import time

import psycopg
import psycopg2
import psycopg2.extras
from harness import BugFound, run_reproduction, start_cluster

TIMEOUT_SECONDS = 6
CALL_COUNT = 10


def follow_slot(dsn: str) -> None:
    cursor = psycopg2.connect(
        dsn, connection_factory=psycopg2.extras.LogicalReplicationConnection
    ).cursor()
    cursor.start_replication("warehouse")
    try:
        cursor.consume_stream(lambda message: cursor.send_feedback(flush_lsn=message.data_start))
    except psycopg2.Error:
        pass  # The cluster has stopped.


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--writer-threads", 1) as cluster:
        producer, slow = cluster.open_connection(0), cluster.open_connection(1)
        producer.execute(
            "CREATE TABLE charges (id bigserial PRIMARY KEY);"
            "CREATE TABLE notes (id int); CREATE PUBLICATION p FOR ALL TABLES"
        )
        producer.execute("SELECT pg_create_logical_replication_slot('warehouse', 'test_decoding')")
        stop = threading.Event()

        def insert_charges() -> None:
            while not stop.wait(0.005):
                producer.execute("INSERT INTO charges DEFAULT VALUES")

        thread = threading.Thread(target=insert_charges, daemon=True)
        thread.start()
        if not options.control:
            threading.Thread(target=follow_slot, args=[cluster.dsns[0]], daemon=True).start()
        cluster.run_cli("cluster", "fault", "delay", "writer-2", "--ms", 100)
        slow.execute(f"SET statement_timeout = '{TIMEOUT_SECONDS}s'")
        slow.execute("INSERT INTO notes VALUES (1)")
        start_time = time.monotonic()
        slow.execute("INSERT INTO notes VALUES (2)")
        commit_seconds = time.monotonic() - start_time
        failures = []
        for index in range(CALL_COUNT):
            call = (
                f"pg_create_logical_replication_slot('audit_{index}', 'test_decoding')"
                if index % 2
                else "pg_current_wal_lsn()"
            )
            try:
                slow.execute(f"SELECT {call}")
            except psycopg.errors.QueryCanceled:
                failures.append(call.split("(")[0])
        stop.set()
        thread.join()
        if failures:
            raise BugFound(
                f"expected {CALL_COUNT} results within {TIMEOUT_SECONDS} s each, on a "
                f"writer whose commit takes {commit_seconds:.2f} s; "
                f"{len(failures)} calls timed out: {sorted(set(failures))}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
