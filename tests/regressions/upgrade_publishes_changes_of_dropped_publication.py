"""After the upgrade from 0.4.0, a lagging consumer got the rows of a dropped publication.

tests/compatibility/moved_publication_tables.sql has the history.
--control reads only a plain renaming.
"""
import argparse

from harness import run_reproduction
from support.fixtures import extract_cluster
from upgrade_skips_changes_of_renamed_publication import check_inserted_ids


def reproduce_bug(options: argparse.Namespace) -> None:
    with extract_cluster(options, "ac15da91/moved_publication_tables_cluster.tar.xz") as cluster:
        cluster.start_nodes()
        connection = cluster.open_connection()
        check_inserted_ids(connection, "unchanged_table", [4])
        if options.control:
            return
        for name in ("partitioned", "set_table", "replaced_table", "dropped_table"):
            check_inserted_ids(connection, name, [2])


run_reproduction(reproduce_bug)
