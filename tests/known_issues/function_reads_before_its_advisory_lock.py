"""A function reads a snapshot from before its own advisory lock, and the transaction commits.

Promises LCK3, TXN9 and TXN20. Under READ COMMITTED, a VOLATILE function waits for an advisory lock
and then counts the bookings of a seat. The previous holder has booked it. The count must be 1, or
the transaction must get 40001. If a cursor, an argument of EXECUTE, a STABLE function or the WHEN
condition of a trigger calls the function, the count is 0, and the transaction books the seat again
and commits.

--control calls the function in a plain query.
Depends on timing.
"""
import argparse
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE bookings (seat int);
    CREATE FUNCTION lock_and_count(seat_number int) RETURNS bigint LANGUAGE plpgsql AS $$
    BEGIN
      PERFORM pg_advisory_xact_lock(seat_number);
      RETURN (SELECT count(*) FROM bookings WHERE seat = seat_number);
    END $$;
    CREATE FUNCTION count_bookings(int) RETURNS bigint STABLE LANGUAGE sql
      AS 'SELECT lock_and_count($1)';
    CREATE TABLE requests (seat int);
    CREATE FUNCTION book_seat() RETURNS trigger LANGUAGE plpgsql
      AS 'BEGIN INSERT INTO bookings VALUES (NEW.seat); RETURN NULL; END';
    CREATE TRIGGER book_seat AFTER INSERT ON requests FOR EACH ROW
      WHEN (lock_and_count(NEW.seat) = 0) EXECUTE FUNCTION book_seat()"""

# The client books the seat if the last statement returns 0.
CASES = [
    ("cursor", ["DECLARE seat_count CURSOR FOR SELECT lock_and_count({})", "FETCH seat_count"]),
    ("argument of EXECUTE", ["EXECUTE return_value(lock_and_count({}))"]),
    ("STABLE function", ["SELECT count_bookings({})"]),
    ("WHEN condition", ["INSERT INTO requests VALUES ({}) RETURNING 1"]),
]


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        holder, waiter = cluster.open_connection(), cluster.open_connection()
        holder.execute(SCHEMA)
        waiter.execute("PREPARE return_value(bigint) AS SELECT $1")
        for seat, (subject, statements) in enumerate(CASES):
            holder.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            holder.execute(f"SELECT pg_advisory_xact_lock({seat})")
            holder.execute(f"INSERT INTO bookings VALUES ({seat})")
            timer = threading.Timer(0.4, holder.commit)
            timer.start()
            try:
                waiter.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
                for statement in ["SELECT lock_and_count({})"] if options.control else statements:
                    result = waiter.execute(statement.format(seat))
                if result.fetchall()[0][0] == 0:
                    waiter.execute(f"INSERT INTO bookings VALUES ({seat})")
                waiter.execute("COMMIT")
            except (psycopg.errors.SerializationFailure, psycopg.errors.FeatureNotSupported):
                waiter.rollback()
            timer.join()
            actual = waiter.execute(
                f"SELECT count(*) FROM bookings WHERE seat = {seat}"
            ).fetchall()[0][0]
            if actual != 1:
                failures.append(f"{subject}: expected 1 booking, actual {actual}")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
