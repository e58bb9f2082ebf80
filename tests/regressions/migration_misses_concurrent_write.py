"""SCH2, SCH16: a migration that renames or redefines a table and converts its rows misses an
insert.

At the default isolation level, the migration and the insert are both acknowledged. The result is
that of neither order: the row is under the new definition, but was not converted or copied.
PostgreSQL makes the insert wait and then applies the new definition, and READ COMMITTED gives 40001
here. --control commits the insert before the migration begins.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

# The migration, and a query that counts the rows that it should have covered and has not.
CASES = {
    "rename and copy": (
        [
            "ALTER TABLE charges RENAME TO charges_old",
            "CREATE TABLE billing AS SELECT * FROM charges_old",
        ],
        "SELECT count(*) FROM charges_old WHERE id NOT IN (SELECT id FROM billing)",
    ),
    "rename and convert": (
        [
            "ALTER TABLE charges RENAME euros TO cents",
            "UPDATE charges SET cents = cents * 100 WHERE cents <> 0",
        ],
        "SELECT count(*) FROM charges WHERE cents = 7",
    ),
    "default and backfill": (
        [
            "ALTER TABLE charges ALTER currency SET DEFAULT 'EUR'",
            "UPDATE charges SET currency = 'EUR' WHERE currency IS NULL",
        ],
        "SELECT count(*) FROM charges WHERE currency IS NULL",
    ),
    "NOT VALID check and correction": (
        [
            "ALTER TABLE charges ADD CHECK (currency IS NOT NULL) NOT VALID",
            "UPDATE charges SET currency = 'EUR' WHERE currency IS NULL",
        ],
        "SELECT count(*) FROM charges WHERE currency IS NULL",
    ),
}
INSERT = "INSERT INTO charges (id, euros) VALUES (9001, 7)"


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        settings = "-c quorate.read_consistency=strong -c statement_timeout=5000"
        migration, client = (cluster.open_connection(index, options=settings) for index in (0, 1))
        for name, (statements, query) in CASES.items():
            migration.execute("DROP TABLE IF EXISTS charges, charges_old, billing")
            migration.execute("CREATE TABLE charges (id int PRIMARY KEY, euros int, currency text)")
            migration.execute(
                "INSERT INTO charges SELECT g, 7, NULL FROM generate_series(1, 100) g"
            )
            migration.execute(
                "INSERT INTO charges SELECT g, 0, 'EUR' FROM generate_series(101, 5000) g"
            )
            if options.control:
                client.execute(INSERT)
            try:
                with migration.transaction():
                    for statement in statements:
                        migration.execute(statement)
                    if not options.control:
                        client.execute(INSERT)
            except psycopg.errors.SerializationFailure:
                continue
            if missed_count := migration.execute(query).fetchone()[0]:
                failures.append(f"{name}: {missed_count}")
    if failures:
        raise BugFound(f"expected 40001 or 0 missed rows, got {'; '.join(failures)}")


run_reproduction(reproduce_bug)
