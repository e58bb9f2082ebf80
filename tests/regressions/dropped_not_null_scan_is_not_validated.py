"""Two SERIALIZABLE transactions commit in a dependency cycle (TXN8).

One asserts a condition with SET NOT NULL and DROP NOT NULL, and closes a billing period. The other
finds the period open, and inserts a NULL. --control uses ADD CONSTRAINT and DROP CONSTRAINT.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    actions = ("ALTER amount SET NOT NULL", "ALTER amount DROP NOT NULL")
    if options.control:
        actions = ("ADD CONSTRAINT priced CHECK (amount IS NOT NULL)", "DROP CONSTRAINT priced")
    with start_cluster(options, "--writers", 2, "--segments", 4) as cluster:
        migration, depot = cluster.open_connection(0), cluster.open_connection(1)
        migration.execute(
            "CREATE TABLE charges (id int PRIMARY KEY, amount int);"
            "CREATE TABLE periods (id int PRIMARY KEY, is_closed bool);"
            "INSERT INTO charges VALUES (1, 10); INSERT INTO periods VALUES (1, false)"
        )
        migration.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        for action in actions:
            migration.execute(f"ALTER TABLE charges {action}")
        migration.execute("UPDATE periods SET is_closed = true")
        depot.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        assert depot.execute("SELECT is_closed FROM periods").fetchone() == (False,)
        depot.execute("INSERT INTO charges VALUES (2, NULL)")
        try:
            depot.execute("COMMIT")
            migration.execute("COMMIT")
        except (psycopg.errors.SerializationFailure, psycopg.IntegrityError):
            return
        raise BugFound("expected one commit to fail, but both succeeded")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
