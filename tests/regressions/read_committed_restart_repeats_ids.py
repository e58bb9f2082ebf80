"""A READ COMMITTED migration that reads last_value and then restarts the sequence misses an insert.

--control uses REPEATABLE READ, which gets 40001.
"""
import argparse

import psycopg

from harness import BugFound, run_reproduction, start_cluster

INSERT_SQL = "INSERT INTO events (amount) SELECT generate_series(1, 100)"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        migration, application = cluster.open_connection(0), cluster.open_connection(1)
        application.execute(f"CREATE TABLE events (id serial, amount int); {INSERT_SQL}")
        isolation = "REPEATABLE READ" if options.control else "READ COMMITTED"
        migration.execute(f"BEGIN ISOLATION LEVEL {isolation}")
        [(start,)] = migration.execute("SELECT last_value + 1 FROM events_id_seq").fetchall()
        application.execute(INSERT_SQL)
        try:
            migration.execute(f"ALTER SEQUENCE events_id_seq RESTART WITH {start}")
            migration.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return
        application.execute(INSERT_SQL)
        [(repeated_count,)] = application.execute(
            "SELECT count(*) - count(DISTINCT id) FROM events"
        ).fetchall()
    if repeated_count:
        raise BugFound(f"expected 40001 or unique ids, actual {repeated_count} repeated ids")


run_reproduction(reproduce_bug)
