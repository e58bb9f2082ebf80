"""FEED8: the feed sent a write with the old definition of its table after the migration.

Other writers insert into a table while one transaction adds a column, and logs that in a published
table. No migration may get 40001.

Depends on timing. With --control, the inserts end before the migration.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster
from old_definition_follows_migration import CREATE_TABLE, list_later_inserts

ROUND_COUNT = 20


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 3, "--writer-threads", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(f"{CREATE_TABLE}; CREATE TABLE migrations (id serial)")
        connection.execute("SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
        for index in range(1, ROUND_COUNT):
            migration = f"ALTER TABLE scans ADD code_{index} int"
            inserts = list_later_inserts(connection, cluster.dsns[1:], migration, options.control)
            if old_count := sum(f"code_{index}[" not in data for data in inserts):
                raise BugFound(f"expected no later row without code_{index}, got {old_count}")


run_reproduction(reproduce_bug)
