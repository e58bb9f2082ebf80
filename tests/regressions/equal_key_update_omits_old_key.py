"""The change feed omits the old key if an update gives the key an equal value with another text
(FEED7).

PostgreSQL sends it, because it compares the stored bytes. A consumer that identifies rows by the
text of their key keeps the row 1.1 forever: it gets only the update and the deletion of 1.10.

--control updates the key to an unequal value.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    new_key = "1.20" if options.control else "1.10"
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE tariffs (version numeric PRIMARY KEY)")
        connection.execute("INSERT INTO tariffs VALUES (1.1)")
        connection.execute("CREATE PUBLICATION billing FOR TABLE tariffs")
        connection.execute("SELECT pg_create_logical_replication_slot('billing', 'test_decoding')")
        connection.execute(f"UPDATE tariffs SET version = {new_key}")
        actual = connection.execute(
            "SELECT data FROM pg_logical_slot_get_changes('billing', NULL, NULL)"
            " WHERE data LIKE 'table %'"
        ).fetchall()
        expected = [
            (
                (
                    "table public.tariffs: UPDATE: old-key: version[numeric]:1.1"
                    f" new-tuple: version[numeric]:{new_key}"
                ),
            )
        ]
        if actual != expected:
            raise BugFound(f"expected {expected}, actual {actual}")


run_reproduction(reproduce_bug)
