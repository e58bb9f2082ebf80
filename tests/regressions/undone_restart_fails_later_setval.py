"""SCH8: a migration gets 40001 for values of "another session", although it is the only session.

It alters a table and moves its sequence forward. Under a savepoint, it restarts the sequence and
takes a value, and then rolls that back. Its final setval to max(id) fails. PostgreSQL 15 commits.
Commit 5f8bdec8 fixed this only for an undone deferred setval.

With --control, the savepoint's TRUNCATE does not restart the sequence.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE parcels (id serial)")
        connection.execute("INSERT INTO parcels DEFAULT VALUES")
        for statement in (
            "BEGIN",
            "ALTER TABLE parcels ADD weight int",
            "SELECT setval('parcels_id_seq', 50)",
            "SAVEPOINT reload",
            "TRUNCATE parcels" + ("" if options.control else " RESTART IDENTITY"),
            "INSERT INTO parcels DEFAULT VALUES",
            "ROLLBACK TO reload",
            "SELECT setval('parcels_id_seq', max(id)) FROM parcels",
            "COMMIT",
        ):
            try:
                connection.execute(statement)
            except psycopg.errors.SerializationFailure as error:
                raise BugFound(f"expected {statement} to succeed, got 40001: {error}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
