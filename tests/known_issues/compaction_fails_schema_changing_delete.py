"""Compaction of an index on time gives 40001 to a lone transaction that writes private pages.

A writer has just left over 1,024 markers, so its compactor does not wait for open transactions. A
transaction then changes the schema, and deletes the rows. --control omits the schema change.

Depends on timing.
"""
import argparse
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

INSERT = "INSERT INTO events SELECT n, '2024-01-01' FROM generate_series({}, {}) n"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        first, second = cluster.open_connection(0), cluster.open_connection(1)
        first.execute("CREATE TABLE events (id int PRIMARY KEY, created_at timestamp)")
        first.execute("CREATE INDEX ON events (created_at)")
        for round_number in range(5):
            first.execute(INSERT.format(0, 1999))
            for first_id in range(0, 2000, 50):
                last_id = first_id + 49
                second.execute(f"DELETE FROM events WHERE id BETWEEN {first_id} AND {last_id}")
                with second.transaction():
                    second.execute(INSERT.format(first_id, last_id))
            try:
                with second.transaction():
                    if not options.control:
                        second.execute(f"CREATE TABLE archive_{round_number} (id int)")
                    second.execute("DELETE FROM events")
                    time.sleep(2)
            except psycopg.errors.SerializationFailure as error:
                raise BugFound(f"expected a commit, got {error.diag.message_primary}")


run_reproduction(reproduce_bug)
