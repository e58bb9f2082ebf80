"""A view of syntax version 1 called another overload after pg_dump and psql, with other rows.

Under that version, which the views of release 0.4.0 have, the whole row of a function has the type
record. The dump omitted the version because only that type differs. But the type selects among
overloads, and pg_typeof returns it.

--control uses a logical backup in place of the dump.
"""
import argparse
import subprocess

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TYPE price AS (amount int, currency text);
    CREATE FUNCTION list_prices() RETURNS SETOF price LANGUAGE sql AS $$ SELECT 5, 'EUR' $$;
    CREATE FUNCTION get_label(item price) RETURNS text LANGUAGE sql AS 'SELECT item.currency';
    CREATE FUNCTION get_label(item anyelement) RETURNS text LANGUAGE sql AS 'SELECT item::text';
    CREATE VIEW labels WITH (syntax_version = 1) AS
      SELECT get_label(p), pg_typeof(p)::text FROM list_prices() AS p"""


def reproduce_bug(options: argparse.Namespace) -> None:
    backup_path = options.scratch_directory / "backup"
    with start_cluster(options, "--writers", 1) as source:
        connection = source.open_connection()
        connection.execute(SCHEMA)
        expected = connection.execute("TABLE labels").fetchall()
        source.run_cli("backup", "--output", backup_path)
        dump = subprocess.run(["pg_dump", source.dsns[0]], check=True, capture_output=True).stdout
    with start_cluster(options, "--writers", 1, name="target", port_offset=100) as target:
        if options.control:
            target.run_cli("restore", "--input", backup_path)
        else:
            subprocess.run(["psql", "-Xq", target.dsns[0]], input=dump, capture_output=True)
        actual = target.open_connection().execute("TABLE labels").fetchall()
    if actual != expected:
        raise BugFound(f"expected {expected}, actual {actual}")


run_reproduction(reproduce_bug)
