"""WAIT12: a session that does not wait, and writes only an unrelated table, gave 40001 to waiters.

Every session that uses invoices or parcels waits. A waiting block updates an invoice and reads the
parcels. A default session updates metrics, and a waiting one then updates a parcel. The block's
COMMIT got 40001 if those two updates both send a notification, or are both of published tables.

--control makes the session that updates metrics wait too.
"""
import argparse
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

WAIT_OPTIONS = "-c quorate.on_conflict=wait"
ROUND_COUNT = 10
SCHEMA = """
    CREATE TABLE invoices (id int PRIMARY KEY, total int); INSERT INTO invoices VALUES (1, 0);
    CREATE TABLE parcels (id int PRIMARY KEY, scans int); INSERT INTO parcels VALUES (1, 0);
    CREATE TABLE metrics (id int PRIMARY KEY, total int); INSERT INTO metrics VALUES (1, 0)"""
CREATE_FEED = (
    "CREATE PUBLICATION feed FOR TABLE parcels, metrics",
    "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')",
)
# The tree of notifications must have more than its root page.
SEND_NOTIFICATIONS = ("LISTEN changes",) + ("SELECT pg_notify('changes', repeat('x', 200))",) * 200
# The name, the setup statements, and the statement that follows both updates.
CASES = (
    ("NOTIFY", SEND_NOTIFICATIONS, "NOTIFY changes"),
    ("publication", CREATE_FEED, "SELECT 1"),
)


def reproduce_bug(options: argparse.Namespace) -> None:
    error_counts = {}
    with start_cluster(options, "--writers", 2) as cluster:
        administrator = cluster.open_connection(0, options=WAIT_OPTIONS)
        billing = cluster.open_connection(1, options=WAIT_OPTIONS)
        depot = cluster.open_connection(0, options=WAIT_OPTIONS)
        monitor = cluster.open_connection(0, options=WAIT_OPTIONS if options.control else "")
        administrator.execute(SCHEMA)
        for name, setup_statements, extra_statement in CASES:
            for statement in setup_statements:
                administrator.execute(statement)
            time.sleep(2)
            error_counts[name] = 0
            for _ in range(ROUND_COUNT):
                try:
                    with billing.transaction():
                        billing.execute("UPDATE invoices SET total = total + 1")
                        billing.execute("SELECT sum(scans) FROM parcels")
                        monitor.execute(f"UPDATE metrics SET total = total + 1; {extra_statement}")
                        with depot.transaction():
                            depot.execute("UPDATE parcels SET scans = scans + 1")
                            depot.execute(extra_statement)
                        time.sleep(0.05)
                except psycopg.errors.SerializationFailure:
                    error_counts[name] += 1
    if any(error_counts.values()):
        raise BugFound(f"expected no 40001 in {ROUND_COUNT} rounds each, actual {error_counts}")


run_reproduction(reproduce_bug)
