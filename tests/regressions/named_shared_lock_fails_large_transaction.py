"""The commit of FOR SHARE NOWAIT failed a migration that has only referenced the locked row.

That commit writes the row's page, and a large or schema-changing transaction conflicts by page.
It must still fail after an exclusive lock. --control omits NOWAIT.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        migration, holder = cluster.open_connection(), cluster.open_connection()
        holder.execute("CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (1)")
        holder.execute("CREATE TABLE docks (depot_id int REFERENCES depots)")
        shared_lock = "SHARE" if options.control else "SHARE NOWAIT"
        for lock, expects_commit in (("UPDATE NOWAIT", False), (shared_lock, True)):
            migration.execute("BEGIN; CREATE TABLE gates (); INSERT INTO docks VALUES (1)")
            holder.execute(f"BEGIN; TABLE depots FOR {lock}")
            holder.execute("COMMIT")
            try:
                migration.execute("COMMIT")
                is_committed = True
            except psycopg.errors.SerializationFailure:
                is_committed = False
            if is_committed != expects_commit:
                raise BugFound(f"after FOR {lock}: {expects_commit=}, {is_committed=}")


run_reproduction(reproduce_bug)
