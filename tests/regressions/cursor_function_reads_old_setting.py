"""A buffered cursor row silently has the old setting that a STABLE function has read.

docs/transactions.md: a fetch fails with 0A000 if the cursor "has computed a buffered row, or a
value that all rows share, from a setting", and that setting has changed. That holds for
current_setting and for built-in functions, but not for a routine that uses them (FN4, FN10). Each
case must give the second row of PostgreSQL 15, or 0A000.

--control writes the routine's expression in the cursor's query.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE scans (id int PRIMARY KEY, scanned_at timestamptz);
    INSERT INTO scans SELECT generate_series(1, 3), '2024-01-01 20:00+00';
    CREATE TABLE exports (id int);
    CREATE FUNCTION format_time(timestamptz) RETURNS text STABLE LANGUAGE plpgsql
      AS $$ BEGIN RETURN to_char($1, 'HH24:MI'); END $$;
    CREATE FUNCTION get_tenant() RETURNS text STABLE LANGUAGE plpgsql
      AS $$ BEGIN RETURN current_setting('app.tenant'); END $$"""

# The call, its expression, the statement after the first fetch, and the second row.
CASES = [("format_time(scanned_at)", "to_char(scanned_at, 'HH24:MI')",
          "INSERT INTO exports VALUES (1); SET LOCAL TimeZone = 'Asia/Tokyo'", "05:00"),
         ("get_tenant()", "current_setting('app.tenant')",
          "SET LOCAL app.tenant = 'second'", "second")]


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        connection.execute("SET TimeZone = 'UTC'; SET app.tenant = 'first'")
        for call, expression, statement, expected in CASES:
            connection.execute("BEGIN")
            connection.execute(
                f"DECLARE scan_rows CURSOR FOR "
                f"SELECT {expression if options.control else call} FROM scans")
            connection.execute("FETCH scan_rows")
            connection.execute(statement)
            try:
                actual = connection.execute("FETCH scan_rows").fetchall()[0][0]
            except psycopg.errors.FeatureNotSupported:
                actual = expected
            connection.rollback()
            if actual != expected:
                failures.append(f"{call}: expected {expected}, actual {actual}")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
