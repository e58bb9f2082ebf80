"""An ALTER TABLE whose error a DO block catches does not count as a lock of its table.

That is the usual idempotent migration where IF NOT EXISTS is missing. PostgreSQL makes it wait for
the open insert, so the later query counts that row. Here both commit, each without the other's row.

--control uses ADD IF NOT EXISTS.
"""
import argparse

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
    DROP TABLE IF EXISTS parcels, totals;
    CREATE TABLE parcels (grams int CONSTRAINT positive CHECK (grams > 0));
    CREATE TABLE totals (parcel_count bigint)"""
BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
ACTIONS = ("ADD grams int", "ADD CONSTRAINT positive CHECK (grams > 0)")


def has_write_skew(cluster: Cluster, action: str) -> bool:
    with cluster.open_connection() as depot, cluster.open_connection() as migrator:
        migrator.execute(SCHEMA)
        try:
            depot.execute(BEGIN)
            depot.execute("SELECT count(*) FROM totals")
            depot.execute("INSERT INTO parcels VALUES (1)")
            migrator.execute(BEGIN)
            migrator.execute(f"""DO $$ BEGIN ALTER TABLE parcels {action};
                EXCEPTION WHEN duplicate_column OR duplicate_object THEN NULL; END $$""")
            migrator.execute("INSERT INTO totals SELECT count(*) FROM parcels")
            migrator.execute("COMMIT")
            depot.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return False
        return migrator.execute("TABLE totals").fetchone() == (0,)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        actions = ("ADD IF NOT EXISTS grams int",) if options.control else ACTIONS
        if failures := [action for action in actions if has_write_skew(cluster, action)]:
            raise BugFound(f"expected 40001, got two commits after {failures}")


run_reproduction(reproduce_bug)
