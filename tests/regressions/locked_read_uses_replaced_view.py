"""TXN9, LCK3: after a lock, READ COMMITTED reads a view that the previous holder replaced.

A booking writes a row, and then takes a lock. Meanwhile, under the same lock, another transaction
points the view `blocked` at a new list, cancels the shipments of those accounts, and commits. The
booking then reads the view, finds its account not blocked, and inserts a shipment.

Expected: the booking sees the new list, as in PostgreSQL, or gets 40001. Actual: it commits.
--control changes the list by an INSERT instead of CREATE OR REPLACE VIEW.
"""
import argparse

import psycopg

from harness import BugFound, run_reproduction, start_cluster

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
LOCK_LIST = "SELECT pg_advisory_xact_lock(1)"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        booking, publisher = cluster.open_connection(0), cluster.open_connection(1)
        change = (
            "INSERT INTO blocked_1 VALUES (7)"
            if options.control
            else "CREATE OR REPLACE VIEW blocked AS SELECT account FROM blocked_2"
        )
        publisher.execute(
            "CREATE TABLE blocked_1 (account int PRIMARY KEY); "
            "CREATE TABLE blocked_2 (account int PRIMARY KEY); INSERT INTO blocked_2 VALUES (7); "
            "CREATE VIEW blocked AS SELECT account FROM blocked_1; "
            "CREATE TABLE shipments (id int PRIMARY KEY, account int); "
            "CREATE TABLE requests (id int PRIMARY KEY)"
        )
        booking.execute(f"{BEGIN}; INSERT INTO requests VALUES (1)")
        publisher.execute(
            f"{BEGIN}; {LOCK_LIST}; {change}; "
            "DELETE FROM shipments WHERE account IN (SELECT account FROM blocked); COMMIT"
        )
        try:
            booking.execute(LOCK_LIST)
            if not booking.execute("SELECT * FROM blocked WHERE account = 7").fetchall():
                booking.execute("INSERT INTO shipments VALUES (1, 7)")
            booking.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            print("the booking got 40001")
        query = "SELECT shipments.* FROM shipments JOIN blocked USING (account)"
        if rows := cluster.open_connection().execute(query).fetchall():
            raise BugFound(f"expected no shipment of a blocked account, got {rows}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
