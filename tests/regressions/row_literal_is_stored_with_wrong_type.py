"""SCH26, BAK11: a literal of a table's row type is stored as '...'::composite.

A parameter's default, a column's default and a trigger's WHEN accept such a literal. Each use then
fails with 42704, and a logical restore exits with 1. Expected: the result of PostgreSQL 15.

--control writes ROW(...) in place of the literal.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE hubs (id int, name text);
    CREATE TABLE scans (id int);
    CREATE FUNCTION get_name(hub hubs) RETURNS text STABLE LANGUAGE sql AS 'SELECT hub.name';
    CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'"""
# The definition, and a statement that uses it.
CASES = [
    ("CREATE FUNCTION get_id(hub hubs DEFAULT {}) RETURNS int LANGUAGE sql AS 'SELECT hub.id'",
     "SELECT get_id()"),
    ("CREATE TABLE routes (origin text DEFAULT get_name({}))", "INSERT INTO routes DEFAULT VALUES"),
    ("CREATE TRIGGER keep_row BEFORE INSERT ON scans FOR EACH ROW WHEN (get_name({}) = 'north') "
     "EXECUTE FUNCTION keep_row()", "INSERT INTO scans VALUES (1)"),
]


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        value = "ROW(1, 'north')" if options.control else "'(1,north)'"
        for definition, statement in CASES:
            connection.execute(definition.format(value))
            try:
                connection.execute(statement)
            except psycopg.Error as error:
                failures.append(f"{statement}: expected success, actual {error.sqlstate}")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
