"""LCK3: at the default isolation level, a function still reads from before its advisory lock.

A VOLATILE function takes a seat's advisory lock and returns whether the seat is free. It is the
first statement of a block, which has used no table. LCK3 promises the previous holder's commits at
every isolation level, or else 40001. All settings are the defaults, so that is REPEATABLE READ.

Trigger: a STABLE function or a trigger's WHEN condition calls it. The control calls it directly,
and from the body of the trigger.
"""
import argparse
import concurrent.futures
import contextlib

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE bookings (id serial PRIMARY KEY, seat int);
CREATE TABLE requests (id serial PRIMARY KEY, seat int);
CREATE FUNCTION is_free(seat_id int) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(seat_id);
    RETURN NOT EXISTS (SELECT FROM bookings WHERE seat = seat_id);
END $$;
CREATE FUNCTION can_book(seat_id int) RETURNS bool STABLE LANGUAGE plpgsql AS $$
BEGIN RETURN is_free(seat_id); END $$;
CREATE FUNCTION book_seat() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF {body_condition} THEN INSERT INTO bookings (seat) VALUES (NEW.seat); END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER book_seat AFTER INSERT ON requests
FOR EACH ROW WHEN ({when_condition}) EXECUTE FUNCTION book_seat()
"""


def count_bookings(cluster: Cluster, seat: int, function: str | None) -> int:
    holder, rival = cluster.open_connection(0), cluster.open_connection(1)

    def book_seat() -> None:
        with contextlib.suppress(psycopg.errors.SerializationFailure), rival.transaction():
            if function is None:
                rival.execute(f"INSERT INTO requests (seat) VALUES ({seat})")
            elif rival.execute(f"SELECT {function}({seat})").fetchone()[0]:
                rival.execute(f"INSERT INTO bookings (seat) VALUES ({seat})")

    with concurrent.futures.ThreadPoolExecutor() as pool:
        with holder.transaction():
            holder.execute(f"SELECT pg_advisory_xact_lock({seat})")
            holder.execute(f"INSERT INTO bookings (seat) VALUES ({seat})")
            booking = pool.submit(book_seat)
            concurrent.futures.wait([booking], timeout=1)
        booking.result()
    query = f"SELECT count(*) FROM bookings WHERE seat = {seat}"
    return cluster.open_connection().execute(query).fetchone()[0]


def reproduce_bug(options: argparse.Namespace) -> None:
    body, when = ("is_free(NEW.seat)", "true")[:: 1 if options.control else -1]
    with start_cluster(options, "--writers", 2) as cluster:
        cluster.open_connection().execute(SCHEMA.format(body_condition=body, when_condition=when))
        booking_counts = {
            "STABLE": count_bookings(cluster, 7, "is_free" if options.control else "can_book"),
            "WHEN": count_bookings(cluster, 8, None),
        }
    if set(booking_counts.values()) != {1}:
        raise BugFound(f"expected 1 booking of each seat, actual {booking_counts}")


run_reproduction(reproduce_bug)
