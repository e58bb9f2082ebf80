"""A table rotation repeats ids if an INSERT saves nextval(old) before its first schema change.

The value comes from an outdated cached range. --control renames the table first.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

CREATE_TABLE = "CREATE TABLE events (id bigserial PRIMARY KEY)"
INSERT = "INSERT INTO events SELECT FROM generate_series(1, %s) RETURNING id"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        migration, client = cluster.open_connection(), cluster.open_connection()
        migration.execute(f"{CREATE_TABLE}; CREATE TABLE boundary (id bigint)")
        old_ids = set(migration.execute(INSERT, [20])) | set(client.execute(INSERT, [50]))
        statements = ["INSERT INTO boundary SELECT nextval('events_id_seq')",
                      "ALTER TABLE events RENAME TO old_events"]
        if options.control:
            statements.reverse()
        migration.execute("; ".join([
            *statements, CREATE_TABLE,
            "SELECT setval(pg_get_serial_sequence('events', 'id'), id) FROM boundary"]))
        if repeated_ids := old_ids.intersection(client.execute(INSERT, [100])):
            raise BugFound(f"expected distinct ids, got {len(repeated_ids)} repeated ones")


run_reproduction(reproduce_bug)
