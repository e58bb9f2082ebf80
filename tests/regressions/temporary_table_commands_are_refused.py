"""Commands on a session's own temporary table fail, outside the documented limits (TMP5, TMP7,
FN11).

- A function cannot create a temporary table if the calling query also has an IMMUTABLE or STABLE
  function. docs/plpgsql.md lists that refusal, so the script requires 0A000.
- The role that has created the table and its trigger gets 42501 for DROP TRIGGER.

--control omits that function and runs as the superuser.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE ROLE analyst;
    CREATE FUNCTION get_default_year() RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2024';
    CREATE FUNCTION build_report(year int) RETURNS int LANGUAGE plpgsql AS $$
      BEGIN CREATE TEMP TABLE report ON COMMIT DROP AS SELECT year; RETURN year; END $$;
    CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'"""
TEMPORARY_SCHEMA = """
    CREATE TEMP TABLE staging (id serial PRIMARY KEY);
    CREATE TRIGGER keep_row BEFORE INSERT ON staging FOR EACH ROW EXECUTE FUNCTION keep_row()"""


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        if not options.control:
            connection.execute("SET ROLE analyst")
        connection.execute(TEMPORARY_SCHEMA)
        for statement, expected in (
            ("SELECT build_report(2024)", "success")
            if options.control
            else ("SELECT build_report(get_default_year())", "0A000"),
            ("DROP TRIGGER keep_row ON staging", "success"),
        ):
            actual = "success"
            try:
                connection.execute(statement)
            except (
                psycopg.errors.FeatureNotSupported,
                psycopg.errors.InsufficientPrivilege,
            ) as error:
                actual = error.sqlstate
            if actual != expected:
                failures.append(f"{statement}: expected {expected}, actual {actual}")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
