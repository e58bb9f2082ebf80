"""P3, TXN9, TXN19: after a write under READ COMMITTED, a statement misses an acknowledged schema
change without 40001, also in strong mode, and its result is stored.

Each case returns what PostgreSQL 15 returns, or 40001, if the bug is absent. --control commits the
schema change before the first write.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """DROP SCHEMA IF EXISTS app, fallback CASCADE; CREATE SCHEMA app; CREATE SCHEMA fallback;
CREATE TABLE invoices (total int); INSERT INTO invoices VALUES (0);
CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE TABLE fallback.rates AS SELECT 1 AS rate; CREATE TYPE state AS ENUM ('new');
CREATE TABLE scans (day int) PARTITION BY RANGE (day);
CREATE TABLE scans_1 PARTITION OF scans FOR VALUES FROM (1) TO (2);
CREATE TABLE parcels (weight int NOT NULL)"""
# The schema change, and a statement that must return 2 afterwards.
CASES = {
    "replaced function": (
        "CREATE OR REPLACE FUNCTION get_rate() RETURNS int LANGUAGE sql AS 'SELECT 2'",
        "UPDATE invoices SET total = get_rate() RETURNING total",
    ),
    "table earlier in search_path": (
        "CREATE TABLE app.rates AS SELECT 2 AS rate",
        "UPDATE invoices SET total = (SELECT rate FROM rates) RETURNING total",
    ),
    "new partition": (
        "CREATE TABLE scans_2 PARTITION OF scans FOR VALUES FROM (2) TO (3)",
        "INSERT INTO scans VALUES (2) RETURNING day",
    ),
    "new label": ("ALTER TYPE state ADD VALUE 'ok'", "SELECT length('ok'::state::text)"),
    "dropped NOT NULL": (
        "ALTER TABLE parcels ALTER weight DROP NOT NULL",
        "INSERT INTO parcels VALUES (NULL) RETURNING 2",
    ),
}


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        settings = "-c quorate.read_consistency=strong -c search_path=app,fallback"
        worker, migration = (cluster.open_connection(index, options=settings) for index in (0, 1))
        for name, (change, statement) in CASES.items():
            migration.execute(SETUP)
            worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            if options.control:
                migration.execute(change)
            worker.execute("UPDATE invoices SET total = 0")
            if not options.control:
                migration.execute(change)
            try:
                actual = worker.execute(statement).fetchone()[0]
                worker.execute("COMMIT")
            except psycopg.Error as error:
                actual = error.sqlstate
                worker.execute("ROLLBACK")
            if actual not in (2, "40001"):
                failures.append(f"{name}: {actual}")
    if failures:
        raise BugFound(f"expected 2 or 40001, got {'; '.join(failures)}")


run_reproduction(reproduce_bug)
