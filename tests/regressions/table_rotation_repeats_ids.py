"""A table swap whose new serial continues the old sequence repeats the ids of concurrent inserts.

In PostgreSQL, the RENAME makes those inserts wait. --control inserts before the migration.
"""
import argparse

import psycopg

from harness import BugFound, run_reproduction, start_cluster

INSERT_SQL = "INSERT INTO events (note) SELECT 'event' FROM generate_series(1, 10)"
MIGRATION_STATEMENTS = (
    "ALTER TABLE events RENAME TO archived_events",
    "CREATE TABLE events (id bigserial PRIMARY KEY, note text)",
    "SELECT setval(pg_get_serial_sequence('events', 'id'), nextval('events_id_seq'))",
)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        migration, application = cluster.open_connection(0), cluster.open_connection(1)
        migration.execute("CREATE TABLE events (id bigserial PRIMARY KEY, note text)")
        if options.control:
            application.execute(INSERT_SQL)
        try:
            with migration.transaction():
                for statement in MIGRATION_STATEMENTS:
                    migration.execute(statement)
                if not options.control:
                    application.execute(INSERT_SQL)
        except psycopg.errors.SerializationFailure:
            return
        application.execute(INSERT_SQL)
        repeated_ids = application.execute(
            "SELECT id FROM events INTERSECT SELECT id FROM archived_events ORDER BY 1"
        ).fetchall()
    if repeated_ids:
        raise BugFound(f"expected 40001 or unique ids, actual repeated ids {repeated_ids}")


run_reproduction(reproduce_bug)
