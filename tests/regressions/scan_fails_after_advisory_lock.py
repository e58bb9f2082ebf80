"""LCK3: a scan whose function takes an advisory lock got 40001 without any write.

Under READ COMMITTED and quorate.on_conflict = error, a VOLATILE function waits for a seat's
advisory lock, and counts the bookings that the holder has added.

Trigger: the block is not READ ONLY. The control is READ ONLY.
"""
import argparse
import concurrent.futures

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE seats AS SELECT 7 AS id;
CREATE TABLE bookings (id serial PRIMARY KEY, seat int);
CREATE FUNCTION count_bookings(seat_id int) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    PERFORM pg_advisory_xact_lock(seat_id);
    RETURN (SELECT count(*) FROM bookings WHERE seat = seat_id);
END $$
"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        cluster.open_connection().execute(SCHEMA)
        holder, reader = (
            cluster.open_connection(index, options="-c quorate.on_conflict=error")
            for index in (0, 1)
        )
        holder.execute("BEGIN")
        holder.execute("SELECT pg_advisory_xact_lock(7)")
        holder.execute("INSERT INTO bookings (seat) VALUES (7)")
        reader.execute("BEGIN ISOLATION LEVEL READ COMMITTED" + " READ ONLY" * options.control)
        query = "SELECT count_bookings(id) FROM seats"
        with concurrent.futures.ThreadPoolExecutor() as pool:
            fetch = pool.submit(lambda: reader.execute(query).fetchall())
            concurrent.futures.wait([fetch], timeout=1)
            holder.execute("COMMIT")
            try:
                rows = fetch.result()
            except psycopg.errors.SerializationFailure as error:
                raise BugFound(f"expected [(1,)], actual 40001: {error.diag.message_primary}")
        if rows != [(1,)]:
            raise BugFound(f"expected [(1,)], actual {rows}")


run_reproduction(reproduce_bug)
