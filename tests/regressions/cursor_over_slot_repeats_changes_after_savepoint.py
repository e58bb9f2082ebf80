"""FEED15: a committed copy of a slot's changes is repeated after a ROLLBACK TO.

A cursor over pg_logical_slot_get_changes is declared before a savepoint, and first fetched after
it. ROLLBACK TO resets the slot's position, but the cursor stays open and returns the remaining
changes. The transaction commits their copies without the position, so the next one copies them
again. --control releases the savepoint instead.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

GET_CHANGES = """SELECT data FROM pg_logical_slot_get_changes('s', NULL, NULL)
    WHERE data LIKE 'table public.charges:%'"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE charges (id int PRIMARY KEY);"
                           "CREATE TABLE warehouse (data text);"
                           "CREATE PUBLICATION p FOR TABLE charges")
        connection.execute("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
        connection.execute("INSERT INTO charges VALUES (1), (2), (3)")
        connection.execute(f"BEGIN; DECLARE changes CURSOR FOR {GET_CHANGES}")
        connection.execute("SAVEPOINT first_change; FETCH 1 FROM changes")
        connection.execute(f"{'RELEASE' if options.control else 'ROLLBACK TO'} first_change")
        for row in connection.execute("FETCH ALL FROM changes").fetchall():
            connection.execute("INSERT INTO warehouse VALUES (%s)", row)
        connection.execute("COMMIT")
        connection.execute(f"INSERT INTO warehouse {GET_CHANGES}")
        duplicates = connection.execute(
            "SELECT data FROM warehouse GROUP BY data HAVING count(*) > 1").fetchall()
        if duplicates:
            raise BugFound(f"expected each change at most once, got twice: {duplicates}")


run_reproduction(reproduce_bug)
