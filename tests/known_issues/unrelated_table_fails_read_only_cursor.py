"""A READ ONLY cursor whose function calls a catalog function gets 40001 from any CREATE TABLE.

The transaction is READ COMMITTED. The function reads a row and checks a privilege, and the new
table affects neither. PostgreSQL 15 returns all rows.

--control omits the CREATE TABLE.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster
from psycopg import errors

SCHEMA = """
    CREATE TABLE parcels AS SELECT generate_series(1, 3) AS id;
    CREATE TABLE rates AS SELECT 5 AS price;
    CREATE FUNCTION get_price() RETURNS int LANGUAGE plpgsql AS $$
    DECLARE unit_price int;
    BEGIN
      SELECT price INTO unit_price FROM rates;
      IF has_table_privilege('rates', 'SELECT') THEN RETURN unit_price; END IF;
      RETURN NULL;
    END $$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        migration, export = cluster.open_connection(), cluster.open_connection()
        migration.execute(SCHEMA)
        export.execute("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY")
        export.execute("DECLARE parcel_cursor CURSOR FOR SELECT id, get_price() FROM parcels")
        export.execute("FETCH parcel_cursor")
        if not options.control:
            migration.execute("CREATE TABLE unrelated (id int)")
        try:
            export.execute("FETCH ALL parcel_cursor")
        except errors.SerializationFailure:
            raise BugFound("expected 2 rows, got 40001") from None


run_reproduction(reproduce_bug)
