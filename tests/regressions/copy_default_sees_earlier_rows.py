"""In COPY, a STABLE function of a default saw the earlier rows of the same statement.

--control uses one INSERT.
"""
import argparse
from typing import Any

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def check_late_read(connection: psycopg.Connection[Any]) -> None:
    """The function first reads after the keys have spilled, and triggers write beside it."""
    connection.execute(
        "CREATE TABLE events (id int PRIMARY KEY); CREATE TABLE audit (id int);"
        "CREATE FUNCTION sees_nothing(n int) RETURNS bool STABLE LANGUAGE plpgsql AS $$ BEGIN"
        " IF n < 19999 THEN RETURN true; END IF;"
        " RETURN NOT EXISTS (SELECT FROM events) AND NOT EXISTS (SELECT FROM audit); END $$;"
        "CREATE FUNCTION add_audit_row() RETURNS trigger LANGUAGE plpgsql"
        " AS $$ BEGIN INSERT INTO audit VALUES (1); RETURN NEW; END $$;"
        "CREATE TRIGGER per_statement BEFORE INSERT ON events EXECUTE FUNCTION add_audit_row();"
        "CREATE TRIGGER per_row BEFORE INSERT ON events FOR EACH ROW"
        " EXECUTE FUNCTION add_audit_row();"
        "SET work_mem = '64kB'"
    )
    with connection.cursor().copy("COPY events FROM STDIN WHERE sees_nothing(id)") as copy:
        copy.write("".join(f"{index}\n" for index in range(1, 20001)))
    counts = connection.execute(
        "SELECT (SELECT count(*) FROM events), (SELECT count(*) FROM audit)"
    ).fetchone()
    if counts != (20000, 20001):
        raise BugFound(f"expected the row counts (20000, 20001), but got {counts}")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(
            "CREATE TABLE scans (id int PRIMARY KEY, batch int);"
            "CREATE FUNCTION get_next_batch() RETURNS int STABLE LANGUAGE sql"
            " AS 'SELECT coalesce(max(batch), 0) + 1 FROM scans';"
            "ALTER TABLE scans ALTER batch SET DEFAULT get_next_batch()"
        )
        if options.control:
            connection.execute("INSERT INTO scans (id) VALUES (1), (2), (3)")
        else:
            with connection.cursor().copy("COPY scans (id) FROM STDIN") as copy:
                copy.write("1\n2\n3\n")
        batches = [batch for batch, in connection.execute("SELECT batch FROM scans ORDER BY id")]
        if batches != [1, 1, 1]:
            raise BugFound(f"expected the batches [1, 1, 1], but got {batches}")
        check_late_read(connection)


run_reproduction(reproduce_bug)
