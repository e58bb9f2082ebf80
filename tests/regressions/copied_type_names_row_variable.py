"""FN10: %TYPE takes the type of a row or record variable where it must not.

1. A function has the name of a table, and a composite parameter with the name of a column.
   table.column%TYPE gets the parameter's type. PostgreSQL 15 considers only scalar variables there.
2. parameter%TYPE of a record parameter keeps the row type of the first call, so a later call with
   another row type silently loses fields. PostgreSQL 15 rejects that declaration.

--control renames the parameter in the first case, and declares a record in the second.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TYPE price AS (amount int, currency text);
    CREATE TABLE quote (id int, depot text, cost numeric(5, 2));
    INSERT INTO quote VALUES (1, 'north', 2.5);
    CREATE FUNCTION quote({parameter} price) RETURNS text LANGUAGE plpgsql AS $$
      DECLARE total quote.cost%TYPE := 1.234; BEGIN RETURN total::text; END $$;
    CREATE FUNCTION format_row(item record) RETURNS text LANGUAGE plpgsql AS $$
      DECLARE duplicate {type_name}; BEGIN duplicate := item; RETURN duplicate::text; END $$"""
CASES = [
    ("SELECT quote('(1,EUR)'::price)", "1.23"),
    ("SELECT format_row('(1,EUR)'::price)", "(1,EUR)"),
    ("SELECT format_row(q) FROM quote AS q", "(1,north,2.50)"),
]


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        parameter, type_name = ("offer", "record") if options.control else ("cost", "item%TYPE")
        connection.execute(SCHEMA.format(parameter=parameter, type_name=type_name))
        for query, expected in CASES:
            try:
                (actual,) = connection.execute(query).fetchone()
            except psycopg.Error as error:
                actual = error.sqlstate
            if actual != expected:
                failures.append(f"{query}: expected {expected}, actual {actual}")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
