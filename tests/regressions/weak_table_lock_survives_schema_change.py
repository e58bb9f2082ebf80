"""TXN9, docs/locks.md: a schema change does not fail the holder of a table lock below SHARE.

PostgreSQL makes the migration wait for the holder, and the manual says that the change fails it.
Here both commit, each without the other's row. --control locks in SHARE mode.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
    DROP TABLE IF EXISTS parcels, exports, closures;
    CREATE TABLE parcels (id int);
    CREATE TABLE exports (id int);
    CREATE TABLE closures (id int)"""
BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
MODES = ("ACCESS SHARE", "ROW SHARE", "ROW EXCLUSIVE", "SHARE UPDATE EXCLUSIVE")


def has_write_skew(cluster: Cluster, mode: str) -> bool:
    holder, migrator = cluster.open_connection(0), cluster.open_connection(1)
    with contextlib.closing(holder), contextlib.closing(migrator):
        migrator.execute(SCHEMA)
        try:
            holder.execute(f"{BEGIN}; LOCK TABLE parcels IN {mode} MODE")
            holder.execute("INSERT INTO exports SELECT 1 WHERE NOT EXISTS (SELECT FROM closures)")
            migrator.execute(f"{BEGIN}; DROP TABLE parcels")
            migrator.execute("INSERT INTO closures SELECT 1 WHERE NOT EXISTS (SELECT FROM exports)")
            migrator.execute("COMMIT")
            holder.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return False
        return migrator.execute("SELECT count(*) FROM exports, closures").fetchone() == (1,)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        modes = ("SHARE",) if options.control else MODES
        if failures := [mode for mode in modes if has_write_skew(cluster, mode)]:
            raise BugFound(f"expected one row or 40001, got both rows in the modes {failures}")


run_reproduction(reproduce_bug)
