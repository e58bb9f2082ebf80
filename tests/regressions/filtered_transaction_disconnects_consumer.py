"""FEED13, FEED1: only a silent consumer is disconnected after wal_sender_timeout.

One transaction changes many rows that the condition of the publication excludes. While the writer
skips them, it neither reads the consumer's status updates nor sends a keepalive. If that takes
longer than the timeout, it disconnects the consumer in every attempt, so the slot never passes the
transaction. PostgreSQL 15 processes replies after every 100 changes, sent or not.

wal_sender_timeout is 1 s and the condition is expensive, to shorten the run. With --control, the
condition includes every row, at the same cost.
"""
import argparse
import select
import time

import psycopg2
import psycopg2.extras
from harness import BugFound, TriggerMissed, run_reproduction, start_cluster, wait_until

ROW_COUNT = 100_000
ATTEMPT_COUNT = 3


def receive_marker(dsn: str) -> bool:
    """Returns whether the last row arrives before a disconnection."""
    connection = psycopg2.connect(
        dsn, connection_factory=psycopg2.extras.LogicalReplicationConnection,
        options="-c wal_sender_timeout=1s")
    cursor = connection.cursor()
    cursor.start_replication("s", options={"proto_version": "1", "publication_names": "p"})
    reply_time, deadline = 0.0, time.monotonic() + 40
    try:
        while time.monotonic() < deadline:
            if time.monotonic() > reply_time + 0.1:
                cursor.send_feedback(force=True)
                reply_time = time.monotonic()
            message = cursor.read_message()
            if message is None:
                select.select([cursor], [], [], 0.05)
            elif message.payload.endswith(b"last row"):
                return True
    except psycopg2.Error as error:
        print(str(error).strip())
        return False
    finally:
        connection.close()
    raise TriggerMissed("the last row did not arrive in 40 s")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--writer-threads", 1) as cluster:
        connection = cluster.open_connection()
        operator = "<>" if options.control else "="
        connection.execute(f"""
            CREATE TABLE scans (label text PRIMARY KEY);
            CREATE TABLE markers (label text PRIMARY KEY);
            CREATE PUBLICATION p
                FOR TABLE markers, scans WHERE (md5(repeat(label, 4000)) {operator} '')""")
        connection.execute("SELECT pg_create_logical_replication_slot('s', 'pgoutput')")
        connection.execute(f"INSERT INTO scans SELECT generate_series(1, {ROW_COUNT})::text")
        connection.execute("INSERT INTO markers VALUES ('last row')")
        for _ in range(ATTEMPT_COUNT):
            wait_until(lambda: not connection.execute(
                "SELECT 1 FROM pg_replication_slots WHERE active").fetchall(), 12)
            if receive_marker(cluster.dsns[0]):
                return
        raise BugFound(f"expected the next transaction, but the writer disconnected the replying "
                       f"consumer in all {ATTEMPT_COUNT} attempts")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
