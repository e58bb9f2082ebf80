"""Two SERIALIZABLE transactions commit in a dependency cycle (TXN8).

One asserts a condition with ADD CONSTRAINT and DROP CONSTRAINT, and closes a billing period. The
other finds the period open, and inserts a row that violates the condition.
The control removes the constraint with ROLLBACK TO instead of DROP CONSTRAINT.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

CONSTRAINTS = (
    "CHECK (amount > 0)",
    "UNIQUE (shipment_id)",
    "FOREIGN KEY (id) REFERENCES shipments",
)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        migration, depot = cluster.open_connection(0), cluster.open_connection(1)
        cycles = []
        for constraint in CONSTRAINTS:
            migration.execute(
                "DROP TABLE IF EXISTS charges, periods, shipments;"
                "CREATE TABLE shipments (id int PRIMARY KEY);"
                "CREATE TABLE charges (id int PRIMARY KEY, shipment_id int, amount int);"
                "CREATE TABLE periods (id int PRIMARY KEY, is_closed bool);"
                "INSERT INTO shipments VALUES (1); INSERT INTO charges VALUES (1, 1, 10);"
                "INSERT INTO periods VALUES (1, false)"
            )
            migration.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
            if options.control:
                migration.execute("SAVEPOINT before_check")
            migration.execute(f"ALTER TABLE charges ADD CONSTRAINT assertion {constraint}")
            migration.execute(
                "ROLLBACK TO before_check"
                if options.control
                else "ALTER TABLE charges DROP CONSTRAINT assertion"
            )
            migration.execute("UPDATE periods SET is_closed = true")
            depot.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
            assert depot.execute("SELECT is_closed FROM periods").fetchone() == (False,)
            depot.execute("INSERT INTO charges VALUES (2, 1, -5)")
            try:
                depot.execute("COMMIT")
                migration.execute("COMMIT")
                cycles.append(constraint)
            except (psycopg.errors.SerializationFailure, psycopg.IntegrityError):
                migration.execute("ROLLBACK")
        if cycles:
            raise BugFound(f"expected one commit to fail, but both succeeded with {cycles}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
