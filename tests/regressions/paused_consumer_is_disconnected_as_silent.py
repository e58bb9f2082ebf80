"""FEED13: a consumer that stops reading, but sends status updates, must keep its connection.

Debezium does that while its queue is full. A consumer that also stops those updates is
disconnected. With --control, the consumer does not pause.
"""
import argparse
import time

import psycopg2
import psycopg2.extras
from harness import BugFound, run_reproduction, start_cluster, wait_until

TIMEOUT_SECONDS = 3


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--segments", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE invoices (document text)")
        connection.execute("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
        connection.execute(
            "INSERT INTO invoices SELECT repeat('x', 20000) FROM generate_series(1, 2000)")
        cursor = psycopg2.connect(
            cluster.dsns[0], connection_factory=psycopg2.extras.LogicalReplicationConnection,
            options=f"-c wal_sender_timeout={TIMEOUT_SECONDS}s").cursor()
        cursor.start_replication("s")

        def is_active() -> bool:
            return connection.execute("SELECT active FROM pg_replication_slots").fetchone()[0]

        deadline = time.monotonic() + (0 if options.control else 3 * TIMEOUT_SECONDS)
        try:
            while time.monotonic() < deadline:
                cursor.send_feedback(force=True)
                time.sleep(0.1)
        except psycopg2.Error as error:
            raise BugFound(f"expected an open connection, got {error}") from error
        if not is_active():
            raise BugFound("expected an active slot while the consumer replies")
        if not wait_until(lambda: not is_active(), 10 * TIMEOUT_SECONDS):
            raise BugFound("expected the disconnection of the silent consumer")


run_reproduction(reproduce_bug)
