"""TXN8, TXN9: a read that uses only a secondary index is not invalidated by a swap of its table.

A new list of blocked accounts is published by renaming tables, and the same transaction cancels the
shipments of those accounts. A concurrent booking checks that its account is not blocked, through a
secondary index, and inserts a shipment. No fault is injected.

Case 1: both are SERIALIZABLE. Case 2: both are READ COMMITTED and take one advisory lock; the
booking gets the lock, and reads the list, only after the swap has been acknowledged.

Expected: the booking gets 40001 or sees the new list, so no shipment of a blocked account remains.
--control makes the account the primary key, so the check reads the clustered tree.
"""
import argparse
from typing import Any

import psycopg

from harness import BugFound, run_reproduction, start_cluster

CHECK_ACCOUNT = "SELECT * FROM blocked WHERE account = 7"
SWAP_LIST = (
    "ALTER TABLE blocked RENAME TO blocked_old; ALTER TABLE blocked_new RENAME TO blocked; "
    "DELETE FROM shipments WHERE account IN (SELECT account FROM blocked)"
)
LOCK_LIST = "SELECT pg_advisory_xact_lock(1)"


def book_shipment(
    booking: psycopg.Connection[Any], publisher: psycopg.Connection[Any], level: str
) -> None:
    begin = f"BEGIN ISOLATION LEVEL {level}"
    booking.execute(begin)
    if level == "SERIALIZABLE":
        is_blocked = booking.execute(CHECK_ACCOUNT).fetchall()
        publisher.execute(f"{begin}; {SWAP_LIST}; COMMIT")
    else:
        booking.execute("INSERT INTO requests VALUES (1)")
        publisher.execute(f"{begin}; {LOCK_LIST}; {SWAP_LIST}; COMMIT")
        booking.execute(LOCK_LIST)
        is_blocked = booking.execute(CHECK_ACCOUNT).fetchall()
    if not is_blocked:
        booking.execute("INSERT INTO shipments VALUES (1, 7)")
    booking.execute("COMMIT")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        booking, publisher = cluster.open_connection(0), cluster.open_connection(1)
        columns = (
            "id int UNIQUE, account int PRIMARY KEY, reason text"
            if options.control
            else "id int PRIMARY KEY, account int UNIQUE, reason text"
        )
        failures = []
        for level in ("SERIALIZABLE", "READ COMMITTED"):
            publisher.execute(
                "DROP TABLE IF EXISTS blocked, blocked_old, blocked_new, shipments, requests; "
                f"CREATE TABLE blocked ({columns}); CREATE TABLE blocked_new ({columns}); "
                "INSERT INTO blocked VALUES (1, 3, 'unpaid'); "
                "INSERT INTO blocked_new VALUES (1, 3, 'unpaid'), (2, 7, 'unpaid'); "
                "CREATE TABLE shipments (id int PRIMARY KEY, account int); "
                "CREATE TABLE requests (id int PRIMARY KEY)"
            )
            try:
                book_shipment(booking, publisher, level)
            except psycopg.errors.SerializationFailure:
                print(f"{level}: 40001")
                booking.execute("ROLLBACK")
            rows = (
                cluster.open_connection()
                .execute("SELECT shipments.* FROM shipments JOIN blocked USING (account)")
                .fetchall()
            )
            if rows:
                failures.append(f"{level}: expected no shipment of a blocked account, got {rows}")
        if failures:
            raise BugFound("; ".join(failures))


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
