"""TXN9, TXN19: a FETCH gets 40001 after another session has created an unrelated table.

Under READ COMMITTED, a block that writes and locks nothing reads a cursor whose query calls a
function with the default volatility. The function reads an enum column. After any schema change of
another session, the next FETCH fails. PostgreSQL 15 and commit 4191b42a return the row.

Trigger: the function's query returns an enum, domain or record. --control casts it to text.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TYPE parcel_status AS ENUM ('new', 'delivered');
CREATE TABLE parcels (id int PRIMARY KEY, status parcel_status DEFAULT 'new');
INSERT INTO parcels (id) VALUES (1), (2);
CREATE FUNCTION get_status(parcel_id int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE result text;
BEGIN SELECT {} INTO result FROM parcels WHERE id = parcel_id; RETURN result; END $$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        migration = cluster.open_connection(1)
        migration.execute(SCHEMA.format("status::text" if options.control else "status"))
        reader = cluster.open_connection(0)
        reader.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        reader.execute("DECLARE report CURSOR FOR SELECT get_status(id) FROM parcels")
        assert reader.execute("FETCH report").fetchall() == [("new",)]
        migration.execute("CREATE TABLE unrelated (id int)")
        try:
            assert reader.execute("FETCH report").fetchall() == [("new",)]
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected the second row, got 40001: {error}") from None
        reader.execute("COMMIT")


run_reproduction(reproduce_bug)
