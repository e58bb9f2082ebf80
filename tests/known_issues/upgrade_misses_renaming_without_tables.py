"""FEED1: a lagging consumer skips the commits before 0.4.0 renamed a publication without tables.

Such a renaming has stored nothing, so the old name is unknown.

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
        check_inserted_ids(connection, "emptied", [5])


run_reproduction(reproduce_bug)
