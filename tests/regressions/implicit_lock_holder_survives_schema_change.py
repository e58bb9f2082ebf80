"""The holder of the lock of a schema statement without effect survives a drop of its target.

Under READ COMMITTED, an upgrade ensures a column or an index and records its version. A concurrent
cleanup drops that object and sees no version. PostgreSQL makes the cleanup wait. Here both commit,
although in either serial order the object exists or the cleanup sees the version.

--control adds LOCK TABLE ... IN ACCESS SHARE MODE, which is weaker than the statement's own lock.
"""
import argparse

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
    DROP TABLE IF EXISTS parcels, versions;
    CREATE TABLE parcels (id int, grams int); CREATE INDEX parcels_grams ON parcels (grams);
    CREATE TABLE versions (version int)"""
BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
STATEMENT_PAIRS = (
    ("ALTER TABLE parcels ADD IF NOT EXISTS grams int", "ALTER TABLE parcels DROP grams"),
    ("CREATE INDEX IF NOT EXISTS parcels_grams ON parcels (grams)", "DROP INDEX parcels_grams"),
)


def has_write_skew(cluster: Cluster, addition: str, removal: str, is_control: bool) -> bool:
    with cluster.open_connection() as upgrade, cluster.open_connection() as cleanup:
        upgrade.execute(SCHEMA)
        try:
            upgrade.execute(BEGIN)
            if is_control:
                upgrade.execute("LOCK TABLE parcels IN ACCESS SHARE MODE")
            upgrade.execute(addition)
            upgrade.execute("INSERT INTO versions VALUES (1)")
            cleanup.execute(BEGIN)
            cleanup.execute(removal)
            version_count = cleanup.execute("SELECT count(*) FROM versions").fetchone()
            cleanup.execute("COMMIT")
            upgrade.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return False
        return version_count == (0,)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        failures = [
            pair for pair in STATEMENT_PAIRS if has_write_skew(cluster, *pair, options.control)
        ]
        if failures:
            raise BugFound(f"expected 40001, got two commits for {failures}")


run_reproduction(reproduce_bug)
