"""TXN16, LCK3: an unrelated CREATE TABLE gives 40001 to a read-only cursor of a lock holder.

A report holds a session advisory lock, as a scheduled job does, and fetches a cursor in a READ ONLY
block under READ COMMITTED. The cursor calls an ordinary function, which is VOLATILE by default and
takes no lock. Another session creates an unrelated table between two fetches.

Trigger: the session holds an advisory lock. The control takes none.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE depots AS SELECT n AS id, 'depot ' || n AS name FROM generate_series(1, 3) n;
CREATE FUNCTION get_name(depot_id int) RETURNS text LANGUAGE plpgsql AS $$
BEGIN RETURN (SELECT name FROM depots WHERE id = depot_id); END $$
"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        other = cluster.open_connection()
        other.execute(SCHEMA)
        reader = cluster.open_connection()
        if not options.control:
            reader.execute("SELECT pg_advisory_lock(42)")
        reader.execute("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY")
        reader.execute("DECLARE report CURSOR FOR SELECT get_name(id) FROM depots")
        rows = reader.execute("FETCH report").fetchall()
        other.execute("CREATE TABLE unrelated (id int)")
        try:
            rows += reader.execute("FETCH ALL report").fetchall()
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected 3 rows, actual 40001: {error.diag.message_primary}")
        if len(rows) != 3:
            raise BugFound(f"expected 3 rows, actual {rows}")


run_reproduction(reproduce_bug)
