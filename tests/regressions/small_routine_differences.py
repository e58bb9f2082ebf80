"""Small differences of triggers and PL/pgSQL from PostgreSQL 15 (FN4, FN9, FN10).

- The AFTER STATEMENT triggers of one statement fire in reverse order, and after the row triggers of
  later parts of the statement.
- A failed assignment to a row variable leaves its first fields changed.
- RETURN NEXT of a NULL row returns NULL instead of a row of NULL fields.
- A query of a system table sees the schema changes of its own functions.
- CLOSE or FETCH of a bound cursor that was never opened raises 22004 instead of 34000.

Each case must give the result of PostgreSQL 15, or 0A000. --control runs a similar program.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TYPE size AS (width int, height int);
    CREATE TABLE depots (id int PRIMARY KEY);
    CREATE TABLE routes (origin int REFERENCES depots ON DELETE CASCADE,
                         destination int REFERENCES depots ON DELETE SET NULL);
    INSERT INTO depots VALUES (1), (2);
    INSERT INTO routes VALUES (1, 2), (2, 1);
    CREATE TABLE events (id serial PRIMARY KEY, name text);
    CREATE FUNCTION log_event() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN INSERT INTO events (name) VALUES (TG_OP); RETURN NULL; END $$;
    CREATE TRIGGER log_event AFTER INSERT OR UPDATE OR DELETE ON routes
      EXECUTE FUNCTION log_event();
    CREATE FUNCTION list_sizes(s size) RETURNS SETOF size LANGUAGE plpgsql
      AS 'BEGIN RETURN NEXT s; END';
    CREATE FUNCTION add_column() RETURNS int LANGUAGE plpgsql
      AS 'BEGIN ALTER TABLE depots ADD name text; RETURN 1; END'"""

EVENTS = "; RETURN (SELECT string_agg(name, ' ' ORDER BY id) FROM events)"
COLUMN_COUNT = """RETURN (SELECT {} * (SELECT count(*) FROM pg_attribute
  WHERE attrelid = c.oid AND attnum > 0)
                          FROM pg_class c WHERE relname = 'depots')"""
CLOSING = "CLOSE c; EXCEPTION WHEN OTHERS THEN RETURN SQLSTATE"
# The subject, the statements, those of --control, and the result of PostgreSQL 15.
CASES = [
    (
        "statement triggers of two referential actions",
        "DELETE FROM depots WHERE id = 1" + EVENTS,
        "DELETE FROM routes WHERE origin = 1; UPDATE routes SET destination = NULL" + EVENTS,
        "DELETE UPDATE",
    ),
    (
        "statement triggers of a common table",
        "WITH removed AS (DELETE FROM routes) INSERT INTO routes VALUES (1, 1)" + EVENTS,
        "INSERT INTO routes VALUES (1, 1); DELETE FROM routes" + EVENTS,
        "INSERT DELETE",
    ),
    (
        "failed assignment to a row",
        "SELECT 7, 'x' INTO s; EXCEPTION WHEN invalid_text_representation THEN RETURN s",
        "SELECT 'x', 7 INTO s; EXCEPTION WHEN invalid_text_representation THEN RETURN s",
        "(1,2)",
    ),
    (
        "RETURN NEXT of a NULL row",
        "RETURN (SELECT list_sizes(NULL))",
        "RETURN (SELECT list_sizes((NULL, NULL)))",
        "(,)",
    ),
    (
        "system table beside a schema change",
        COLUMN_COUNT.format("add_column()"),
        COLUMN_COUNT.format(1),
        "1",
    ),
    ("cursor that was never opened", CLOSING, "OPEN c; CLOSE c; " + CLOSING, "34000"),
]


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        for subject, statements, control_statements, expected in CASES:
            connection.execute("BEGIN")
            try:
                connection.execute(
                    "CREATE FUNCTION run_case() RETURNS text LANGUAGE plpgsql AS $$ DECLARE s size"
                    " := (1, 2); c CURSOR FOR SELECT 1; BEGIN"
                    f" {control_statements if options.control else statements}; END $$"
                )
                actual = connection.execute("SELECT run_case()").fetchall()[0][0]
            except psycopg.errors.FeatureNotSupported:
                actual = expected
            connection.rollback()
            if actual != expected:
                failures.append(f"{subject}: expected {expected}, actual {actual}")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
