"""With a BEFORE trigger, an UPDATE with a subquery on its own table takes quadratic time.

The trigger only sets updated_at. --control omits it, and then takes under a second.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

STATEMENTS = [
    "UPDATE scans s SET previous_id = (SELECT max(id) FROM scans WHERE id < s.id)",
    "INSERT INTO scans SELECT -n FROM generate_series(1, 100000) n"
    " WHERE NOT EXISTS (SELECT FROM scans WHERE id BETWEEN -n AND 0)",
]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(
            "CREATE TABLE scans (id int PRIMARY KEY, previous_id int, updated_at timestamptz);"
            "INSERT INTO scans SELECT generate_series(1, 100000);"
            "CREATE FUNCTION set_updated_at() RETURNS trigger LANGUAGE plpgsql"
            " AS 'BEGIN NEW.updated_at := now(); RETURN NEW; END'"
        )
        if not options.control:
            connection.execute(
                "CREATE TRIGGER set_updated_at BEFORE UPDATE ON scans"
                " FOR EACH ROW EXECUTE FUNCTION set_updated_at()"
            )
        connection.execute("SET statement_timeout = '60s'")
        for statement in STATEMENTS:
            try:
                connection.execute(statement)
            except psycopg.errors.QueryCanceled:
                raise BugFound(f"expected 100,000 rows, but got a timeout: {statement}") from None


run_reproduction(reproduce_bug)
