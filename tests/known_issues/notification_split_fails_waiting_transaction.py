"""WAIT12: a notification of a session that does not wait gives 40001 to a waiting transaction.

Every session that uses invoices or parcels waits. The notification of the session that updates a
parcel splits the leaf that holds the other one, so its writes count as optimistic too.
--control makes the session that updates metrics wait too.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

WAIT_OPTIONS = "-c quorate.on_conflict=wait"
ROUND_COUNT = 60
SCHEMA = """
    CREATE TABLE invoices AS SELECT 0 AS total; CREATE TABLE parcels AS SELECT 0 AS total;
    CREATE TABLE metrics AS SELECT 0 AS total"""
NOTIFY = "SELECT pg_notify('changes', repeat('x', 1000))"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        listener, billing, depot = (
            cluster.open_connection(index, options=WAIT_OPTIONS) for index in (0, 1, 0))
        monitor = cluster.open_connection(0, options=WAIT_OPTIONS if options.control else "")
        listener.execute(SCHEMA)
        listener.execute("LISTEN changes")
        for round_index in range(ROUND_COUNT):
            billing.execute("BEGIN; UPDATE invoices SET total = total + 1")
            billing.execute("TABLE parcels")
            monitor.execute("UPDATE metrics SET total = total + 1; NOTIFY changes")
            depot.execute(f"BEGIN; UPDATE parcels SET total = total + 1; {NOTIFY}")
            depot.execute("COMMIT")
            try:
                billing.execute("COMMIT")
            except psycopg.errors.SerializationFailure:
                raise BugFound(f"expected a commit, got 40001 in round {round_index}") from None


run_reproduction(reproduce_bug)
