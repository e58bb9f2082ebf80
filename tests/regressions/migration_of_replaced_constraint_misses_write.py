"""SCH2, SCH16: a migration that replaces a constraint under its old name, and then
corrects the rows, still misses a concurrent insert.

At the default isolation level both are acknowledged, and the row is neither checked nor corrected.
--control commits the insert before the migration begins.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """DROP TABLE IF EXISTS charges, tariffs, new_tariffs;
CREATE TABLE tariffs (id int PRIMARY KEY); INSERT INTO tariffs VALUES (0), (7);
CREATE TABLE new_tariffs (id int PRIMARY KEY); INSERT INTO new_tariffs VALUES (0);
CREATE TABLE charges (id int PRIMARY KEY, tariff int, currency text,
  CONSTRAINT is_valid CHECK (tariff >= 0),
  CONSTRAINT has_tariff FOREIGN KEY (tariff) REFERENCES tariffs);
INSERT INTO charges SELECT g, 7, NULL FROM generate_series(1, 100) g;
INSERT INTO charges SELECT g, 0, 'EUR' FROM generate_series(101, 5000) g"""
# The schema change, the correction, and the condition of the rows that it must cover.
CASES = {
    "check": (
        """ALTER TABLE charges DROP CONSTRAINT is_valid,
        ADD CONSTRAINT is_valid CHECK (currency IS NOT NULL) NOT VALID""",
        "currency = 'EUR'",
        "currency IS NULL",
    ),
    "foreign key": (
        """ALTER TABLE charges DROP CONSTRAINT has_tariff,
        ADD CONSTRAINT has_tariff FOREIGN KEY (tariff) REFERENCES new_tariffs NOT VALID""",
        "tariff = 0",
        "tariff = 7",
    ),
}
INSERT = "INSERT INTO charges (id, tariff) VALUES (9001, 7)"


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        settings = "-c quorate.read_consistency=strong -c statement_timeout=5000"
        migration, client = (cluster.open_connection(index, options=settings) for index in (0, 1))
        for name, (change, assignment, condition) in CASES.items():
            migration.execute(SETUP)
            if options.control:
                client.execute(INSERT)
            try:
                with migration.transaction():
                    migration.execute(change)
                    migration.execute(f"UPDATE charges SET {assignment} WHERE {condition}")
                    if not options.control:
                        client.execute(INSERT)
            except psycopg.errors.SerializationFailure:
                continue
            query = f"SELECT count(*) FROM charges WHERE {condition}"
            if missed_count := migration.execute(query).fetchone()[0]:
                failures.append(f"{name}: {missed_count}")
    if failures:
        raise BugFound(f"expected 40001 or 0 missed rows, got {'; '.join(failures)}")


run_reproduction(reproduce_bug)
