"""SCH8, SCH9: a transaction reverses the direction of a sequence, calls setval and rolls back. The
sequence then repeats committed ids. PostgreSQL 15 undoes the setval with the ALTER SEQUENCE.

--control keeps the direction.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        migration, worker = cluster.open_connection(0), cluster.open_connection(1)
        migration.execute("CREATE TABLE parcels (id serial, weight int)")
        migration.execute("INSERT INTO parcels (weight) SELECT generate_series(1, 10)")
        migration.execute("BEGIN")
        migration.execute(f"ALTER SEQUENCE parcels_id_seq INCREMENT {2 if options.control else -1}")
        with contextlib.suppress(psycopg.errors.FeatureNotSupported):
            migration.execute("SELECT setval('parcels_id_seq', 5)")
        migration.execute("ROLLBACK")
        actual = worker.execute("INSERT INTO parcels DEFAULT VALUES RETURNING id").fetchone()[0]
    if actual <= 10:
        raise BugFound(f"expected an id beyond 10 after the rollback, got {actual} again")


run_reproduction(reproduce_bug)
