"""TXN19: after a write under READ COMMITTED, a catalog function misses a committed schema change.

PostgreSQL 15 gives the expected values; 40001 is acceptable too.
--control commits the change before the first write.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """CREATE ROLE clerk; CREATE TABLE events (id int); CREATE TABLE rates (id int);
GRANT SELECT ON rates TO clerk"""
CASES = (
    ("REVOKE SELECT ON rates FROM clerk", "has_table_privilege('clerk', 'rates', 'SELECT')", False),
    ("COMMENT ON TABLE rates IS 'new'", "obj_description('rates'::regclass, 'pg_class')", "new"),
)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        worker, migration = (cluster.open_connection(index) for index in (0, 1))
        migration.execute(SETUP)
        for change, expression, expected in CASES:
            if options.control:
                migration.execute(change)
            worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            worker.execute("INSERT INTO events VALUES (1)")
            if not options.control:
                migration.execute(change)
            try:
                (actual,) = worker.execute(f"SELECT {expression}").fetchone()
            except psycopg.errors.SerializationFailure:
                actual = expected
            worker.execute("ROLLBACK")
            if actual != expected:
                raise BugFound(f"{expression}: expected {expected} or 40001, got {actual}")


run_reproduction(reproduce_bug)
