"""The commit of FOR SHARE NOWAIT fails a migration that has only referenced the locked row.

That commit writes the row's page, and a large or schema-changing transaction conflicts by page.
--control omits NOWAIT.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        migration, holder = cluster.open_connection(), cluster.open_connection()
        holder.execute("CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (1)")
        holder.execute("CREATE TABLE docks (depot_id int REFERENCES depots)")
        migration.execute("BEGIN; CREATE TABLE gates (); INSERT INTO docks VALUES (1)")
        holder.execute(f"BEGIN; TABLE depots FOR SHARE {'' if options.control else 'NOWAIT'}")
        holder.execute("COMMIT")
        try:
            migration.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            raise BugFound("expected the migration to commit, got 40001") from None


run_reproduction(reproduce_bug)
