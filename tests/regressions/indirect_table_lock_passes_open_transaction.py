"""TXN9: a migration passes the open users of a table that PostgreSQL locks indirectly.

Adding or removing a partition locks the partitioned table, and dropping a foreign key locks its
parent, so the migration waits for their users. Here both commit, each without the other's row.
--control also adds a column to that table.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
    DROP TABLE IF EXISTS scans, scans_old, hubs, exports, closures;
    CREATE TABLE hubs (id int PRIMARY KEY);
    CREATE TABLE scans (day int, hub int CONSTRAINT hub_key REFERENCES hubs)
        PARTITION BY LIST (day);
    CREATE TABLE scans_old PARTITION OF scans FOR VALUES IN (1);
    CREATE TABLE scans_current PARTITION OF scans FOR VALUES IN (2);
    CREATE TABLE exports (id int);
    CREATE TABLE closures (id int)"""
BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
LOCKED_TABLE_BY_MIGRATION = {
    "CREATE TABLE scans_next PARTITION OF scans FOR VALUES IN (3)": "scans",
    "ALTER TABLE scans DETACH PARTITION scans_old": "scans",
    "DROP TABLE scans_old": "scans",
    "ALTER TABLE scans DROP CONSTRAINT hub_key": "hubs",
}
QUERY_BY_TABLE = {"scans": "SELECT FROM scans WHERE day = 2", "hubs": "SELECT FROM hubs"}


def has_write_skew(cluster: Cluster, migration: str, is_control: bool) -> bool:
    table = LOCKED_TABLE_BY_MIGRATION[migration]
    depot, migrator = cluster.open_connection(0), cluster.open_connection(1)
    with contextlib.closing(depot), contextlib.closing(migrator):
        migrator.execute(SCHEMA)
        try:
            depot.execute(f"{BEGIN}; {QUERY_BY_TABLE[table]}")
            depot.execute("INSERT INTO exports SELECT 1 WHERE NOT EXISTS (SELECT FROM closures)")
            migrator.execute(f"{BEGIN}; {migration}")
            if is_control:
                migrator.execute(f"ALTER TABLE {table} ADD COLUMN note text")
            migrator.execute("INSERT INTO closures SELECT 1 WHERE NOT EXISTS (SELECT FROM exports)")
            migrator.execute("COMMIT")
            depot.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return False
        return migrator.execute("SELECT count(*) FROM exports, closures").fetchone() == (1,)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        failures = [
            migration
            for migration in LOCKED_TABLE_BY_MIGRATION
            if has_write_skew(cluster, migration, options.control)
        ]
        if failures:
            raise BugFound(f"expected one row or 40001, got both rows after {failures}")


run_reproduction(reproduce_bug)
