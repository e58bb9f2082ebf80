"""A logical backup with a generated column of regprocedure::text did not restore.

Release 0.4.0 accepted that cast as immutable. The script creates the definitions in restore mode,
which must accept them. --control makes the source column a text.
"""
import argparse

import psycopg
from harness import PORT_RANGE_SIZE, BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT 100';
    CREATE TABLE handlers (
        routine {column_type}, signature text GENERATED ALWAYS AS (routine::text) STORED);
    CREATE INDEX ON handlers ((routine::text));
    INSERT INTO handlers VALUES ('get_rate()')"""


def reproduce_bug(options: argparse.Namespace) -> None:
    backup_path = options.scratch_directory / "database.backup"
    with start_cluster(options, "--writers", 1) as source:
        connection = source.open_connection()
        connection.execute("SET quorate.restore_mode = on")
        try:
            connection.execute(
                SCHEMA.format(column_type="text" if options.control else "regprocedure"))
        except psycopg.errors.InvalidObjectDefinition as error:
            raise BugFound(f"expected restore mode to accept the schema, got {error}") from None
        source.run_cli("backup", "--output", backup_path)
    with start_cluster(options, "--writers", 1, name="new", port_offset=PORT_RANGE_SIZE) as target:
        target.run_cli("restore", "--input", backup_path)
        rows = target.open_connection().execute("SELECT signature FROM handlers").fetchall()
    if rows != [("get_rate()",)]:
        raise BugFound(f"expected the signature get_rate(), got {rows}")


run_reproduction(reproduce_bug)
