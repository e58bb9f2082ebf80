"""FEED13, FEED1: only a silent consumer is disconnected after wal_sender_timeout.

One transaction inserts 2,000 rows of 20 KB. The consumer takes 5 ms for each, reads all the time,
and sends a status update every 0.2 s. The writer reads those only after each 1,024 messages, which
take longer than the timeout. It disconnects the consumer in every attempt, so the slot never passes
that transaction. PostgreSQL 15 sends it in the first attempt.

wal_sender_timeout is 3 s to shorten the run. At the default of 1 min, 60 ms for each row suffice.
With --control, the consumer does not pause between rows.
"""
import argparse
import select
import time

import psycopg
import psycopg2
import psycopg2.extras
from harness import BugFound, TriggerMissed, run_reproduction, start_cluster, wait_until

ROW_COUNT = 2000
ATTEMPT_COUNT = 3


def receive_transaction(dsn: str, row_seconds: float) -> int:
    """Returns the number of rows that arrive before the commit or the disconnection."""
    connection = psycopg2.connect(
        dsn, connection_factory=psycopg2.extras.LogicalReplicationConnection,
        options="-c wal_sender_timeout=3s")
    cursor = connection.cursor()
    cursor.start_replication("s", options={"proto_version": "1", "publication_names": "p"})
    row_count, reply_time, deadline = 0, 0.0, time.monotonic() + 25
    try:
        while time.monotonic() < deadline:
            if time.monotonic() > reply_time + 0.2:
                cursor.send_feedback(force=True)
                reply_time = time.monotonic()
            message = cursor.read_message()
            if message is None:
                select.select([cursor], [], [], 0.1)
            elif message.payload[:1] == b"I":
                row_count += 1
                time.sleep(row_seconds)
            elif message.payload[:1] == b"C":
                return row_count
    except psycopg2.Error:
        return row_count
    finally:
        connection.close()
    raise TriggerMissed(f"only {row_count} rows arrived in 25 s")


def check_consumer(dsn: str, is_control: bool) -> None:
    connection = psycopg.connect(dsn, autocommit=True)
    connection.execute("CREATE TABLE invoices (id int PRIMARY KEY, document text);"
                       "CREATE PUBLICATION p FOR TABLE invoices")
    connection.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
    connection.execute(
        f"INSERT INTO invoices SELECT n, repeat('x', 20000) FROM generate_series(1, {ROW_COUNT}) n")
    row_counts = []
    for _ in range(ATTEMPT_COUNT):
        wait_until(lambda: not connection.execute(
            "SELECT 1 FROM pg_replication_slots WHERE active").fetchall(), 10)
        row_counts.append(receive_transaction(dsn, 0 if is_control else 0.005))
        if row_counts == [ROW_COUNT]:
            return
    raise BugFound(f"expected {ROW_COUNT} rows on one connection, but the writer disconnected the "
                   f"replying consumer after {row_counts} rows")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--writer-threads", 1) as cluster:
        check_consumer(cluster.dsns[0], options.control)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
