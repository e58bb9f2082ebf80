"""Every late retry of a migration gets 40001 if it loses before its first schema change.

Such a loss is not recorded, so no retry on a new connection freezes the table. The migration locks
the table and copies its rows, beside one insert for each attempt. PostgreSQL 15 makes that insert
wait. --control uses REPEATABLE READ, under which the migration loses only at its commit.

Depends on timing.
"""
import argparse

from harness import run_reproduction, start_cluster
from read_committed_migration_starves_on_new_connections import retry_migration

MIGRATION = ["LOCK TABLE parcels", "INSERT INTO archive SELECT id FROM parcels",
             "ALTER TABLE parcels DROP kilos"]


def reproduce_bug(options: argparse.Namespace) -> None:
    isolation = "REPEATABLE READ" if options.control else "READ COMMITTED"
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute("CREATE TABLE archive (id int)")
        retry_migration(cluster, isolation, MIGRATION)


run_reproduction(reproduce_bug)
