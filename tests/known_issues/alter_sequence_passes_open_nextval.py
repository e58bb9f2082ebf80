"""Under READ COMMITTED, ALTER SEQUENCE passes an open transaction that has called nextval.

PostgreSQL makes the migration wait for it. Here both commit, each without the other's row.
--control also alters a table that the open transaction has written.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = "CREATE SEQUENCE labels; CREATE TABLE exports (id int); CREATE TABLE closures (id int)"
BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"


def reproduce_bug(options: argparse.Namespace) -> None:
    with (
        start_cluster(options, "--writers", 1) as cluster,
        cluster.open_connection() as depot,
        cluster.open_connection() as migrator,
    ):
        migrator.execute(SCHEMA)
        try:
            depot.execute(BEGIN)
            depot.execute(
                "INSERT INTO exports SELECT nextval('labels') WHERE NOT EXISTS (TABLE closures)"
            )
            migrator.execute(f"{BEGIN}; ALTER SEQUENCE labels MAXVALUE 1000000")
            if options.control:
                migrator.execute("ALTER TABLE exports ADD note text")
            migrator.execute("INSERT INTO closures SELECT 1 WHERE NOT EXISTS (TABLE exports)")
            migrator.execute("COMMIT")
            depot.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return
        raise BugFound("expected 40001, got two commits that each lack the row of the other")


run_reproduction(reproduce_bug)
