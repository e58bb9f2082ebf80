"""LCK3, WAIT1, TXN16: a cursor whose function takes an advisory lock gets 40001 without any write.

All sessions have quorate.on_conflict = wait. A VOLATILE function takes a seat's advisory lock and
counts its bookings. A cursor over the seats calls it, and waits for a holder that books the seat.
docs/locks.md says that such a query takes a new snapshot, and gets 40001 only after a write.

Trigger: the cursor scans a table, in a block that is not READ ONLY. The control is READ ONLY.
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
            cluster.open_connection(index, options="-c quorate.on_conflict=wait")
            for index in (0, 1)
        )
        holder.execute("BEGIN")
        holder.execute("SELECT pg_advisory_xact_lock(7)")
        holder.execute("INSERT INTO bookings (seat) VALUES (7)")
        reader.execute("BEGIN READ ONLY" if options.control else "BEGIN")
        reader.execute("DECLARE report CURSOR FOR SELECT count_bookings(id) FROM seats")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            fetch = pool.submit(lambda: reader.execute("FETCH report").fetchall())
            concurrent.futures.wait([fetch], timeout=1)
            holder.execute("COMMIT")
            try:
                rows = fetch.result()
            except psycopg.errors.SerializationFailure as error:
                raise BugFound(f"expected [(1,)], actual 40001: {error.diag.message_primary}")
        if rows != [(1,)]:
            raise BugFound(f"expected [(1,)], actual {rows}")


run_reproduction(reproduce_bug)
