"""TXN9: a schema statement that changes nothing does not count as a lock of its table.

PostgreSQL locks the table for a repeated, idempotent migration too, so its later statements see the
open insert. Here both transactions commit, each without the other's row. --control makes each
statement change the table.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
    DROP TABLE IF EXISTS parcels, closures;
    CREATE TABLE parcels (id int);
    CREATE TABLE closures (id int)"""
BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
MIGRATIONS = (
    "ALTER TABLE parcels ADD COLUMN IF NOT EXISTS note text",
    "CREATE INDEX IF NOT EXISTS parcels_id ON parcels (id)",
)


def has_write_skew(cluster: Cluster, migration: str, is_control: bool) -> bool:
    depot, migrator = cluster.open_connection(0), cluster.open_connection(1)
    with contextlib.closing(depot), contextlib.closing(migrator):
        migrator.execute(SCHEMA)
        if not is_control:
            migrator.execute(migration)
        try:
            depot.execute(BEGIN)
            depot.execute("INSERT INTO parcels SELECT 1 WHERE NOT EXISTS (SELECT FROM closures)")
            migrator.execute(BEGIN)
            migrator.execute(migration)
            migrator.execute("INSERT INTO closures SELECT 1 WHERE NOT EXISTS (SELECT FROM parcels)")
            depot.execute("COMMIT")
            migrator.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return False
        return migrator.execute("SELECT count(*) FROM parcels, closures").fetchone() == (1,)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        failures = [item for item in MIGRATIONS if has_write_skew(cluster, item, options.control)]
        if failures:
            raise BugFound(f"expected one row or 40001, got both rows after {failures}")


run_reproduction(reproduce_bug)
