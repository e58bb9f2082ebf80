"""WAIT1, WAIT4, WAIT12: an insert of an explicit primary key takes no lock, so a seat is sold
twice.

All sessions have quorate.on_conflict = wait. Each transaction inserts the key of seat 7 as a mutex,
counts the seat's bookings, books it if there is none, and deletes the key. In PostgreSQL, the
second insert waits for the first transaction.

Trigger: the first transaction has called nextval on an unrelated sequence, which has also returned
7. The table of the mutex has no sequence. The control starts that sequence at 1000.
The second case writes the key by an UPDATE of a serial primary key; its control inserts it.
"""
import argparse
import concurrent.futures

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE bookings (id bigserial PRIMARY KEY, seat int);
CREATE TABLE seat_locks (seat int PRIMARY KEY);
CREATE SEQUENCE invoice_numbers START {};
CREATE TABLE serial_locks (seat serial PRIMARY KEY);
INSERT INTO serial_locks VALUES (100)
"""
COUNT_QUERY = "SELECT count(*) FROM bookings WHERE seat = 7"


def finish_booking(connection: psycopg.Connection, table: str, booking_count: int) -> None:
    try:
        if booking_count == 0:
            connection.execute("INSERT INTO bookings (seat) VALUES (7)")
        connection.execute(f"DELETE FROM {table} WHERE seat = 7")
        connection.execute("COMMIT")
    except psycopg.errors.SerializationFailure:
        connection.execute("ROLLBACK")


def count_bookings(cluster: Cluster, table: str, first_statements: list[str]) -> int:
    first, second = (
        cluster.open_connection(index, options="-c quorate.on_conflict=wait") for index in (0, 1)
    )

    def run_second_transaction() -> None:
        second.execute("BEGIN")
        second.execute(f"INSERT INTO {table} VALUES (7)")
        finish_booking(second, table, second.execute(COUNT_QUERY).fetchone()[0])

    with first, second, concurrent.futures.ThreadPoolExecutor() as pool:
        first.execute("DELETE FROM bookings")
        for statement in ["BEGIN", *first_statements]:
            first.execute(statement)
        booking_count = first.execute(COUNT_QUERY).fetchone()[0]
        second_transaction = pool.submit(run_second_transaction)
        concurrent.futures.wait([second_transaction], timeout=2)
        finish_booking(first, table, booking_count)
        second_transaction.result()
        return first.execute(COUNT_QUERY).fetchone()[0]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        with cluster.open_connection() as connection:
            connection.execute(SCHEMA.format(1000 if options.control else 7))
        insert = ["SELECT nextval('invoice_numbers')", "INSERT INTO seat_locks VALUES (7)"]
        update = [
            (
                "INSERT INTO serial_locks VALUES (7)"
                if options.control
                else "UPDATE serial_locks SET seat = 7 WHERE seat = 100"
            )
        ]
        booking_counts = {
            "INSERT after nextval": count_bookings(cluster, "seat_locks", insert),
            "UPDATE of a serial key": count_bookings(cluster, "serial_locks", update),
        }
    if set(booking_counts.values()) != {1}:
        raise BugFound(f"expected 1 booking of the seat, actual {booking_counts}")


run_reproduction(reproduce_bug)
