"""An UPDATE that joins a FOR UPDATE subquery of its own table, without a LIMIT, skips rows.

A swap of two values changes one row and loses the other value. One connection, no fault.
--control omits the locking clause.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """
    CREATE TABLE items (id int PRIMARY KEY, list_id int, position int);
    CREATE INDEX ON items (list_id);
    INSERT INTO items SELECT id, id / 5, id FROM generate_series(0, 999) id"""
STATEMENTS = """
    UPDATE items SET position = other.position
    FROM (SELECT * FROM items WHERE id IN (3, 4) {clause}) other
    WHERE items.id IN (3, 4) AND items.id <> other.id;
    UPDATE items SET position = previous.position
    FROM (SELECT * FROM items WHERE list_id = 1 ORDER BY id {clause}) previous
    WHERE items.list_id = 1 AND items.id = previous.id + 1"""
EXPECTED_POSITIONS = [4, 3, 5, 5, 6, 7, 8]


def run_updates(connection: psycopg.Connection, clause: str) -> list[int]:
    connection.execute(STATEMENTS.format(clause=clause))
    cursor = connection.execute("SELECT position FROM items WHERE id BETWEEN 3 AND 9 ORDER BY id")
    return [position for (position,) in cursor]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SETUP)
        positions = run_updates(connection, "" if options.control else "FOR UPDATE")
        if positions != EXPECTED_POSITIONS:
            raise BugFound(f"expected positions {EXPECTED_POSITIONS}, got {positions}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
