"""The retry of a table rotation starts its new sequence at a cached nextval, and repeats ids.

Inserts make two attempts fail with 40001. The third overlaps nothing, but its nextval comes from
the range that the second reserved before those inserts.

Expected: distinct ids, as in PostgreSQL, or 40001. --control gives each attempt a new connection.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster

CREATE_TABLE = "CREATE TABLE events (id bigserial PRIMARY KEY)"
INSERT = "INSERT INTO events SELECT FROM generate_series(1, %s) RETURNING id"
SEQUENCE = "pg_get_serial_sequence('events', 'id')"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        migration, client = cluster.open_connection(0), cluster.open_connection(1)
        migration.execute(CREATE_TABLE)
        old_ids: list[int] = []
        for attempt_index in range(5):
            if options.control:
                migration = cluster.open_connection(0)
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                with migration.transaction():
                    start_value = migration.execute(f"SELECT nextval({SEQUENCE})").fetchone()
                    if attempt_index < 2:
                        row_count = 10 * 3**attempt_index
                        old_ids += [row[0] for row in client.execute(INSERT, [row_count])]
                    migration.execute("ALTER TABLE events RENAME TO old_events")
                    migration.execute(CREATE_TABLE)
                    migration.execute(f"SELECT setval({SEQUENCE}, %s)", start_value)
                break
        else:
            raise RuntimeError("no attempt committed")
        new_ids = {row[0] for row in client.execute(INSERT, [100])}
        if repeated_ids := new_ids.intersection(old_ids):
            raise BugFound(
                f"expected distinct ids, actual {len(repeated_ids)} repeated: attempt "
                f"{attempt_index + 1} got nextval {start_value[0]} after id {max(old_ids)}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
