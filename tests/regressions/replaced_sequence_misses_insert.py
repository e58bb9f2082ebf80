"""The conversion of a serial to an identity repeats the ids of a concurrent insert.

--control inserts before the migration.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

MIGRATION = [
    "ALTER TABLE invoices ALTER id DROP DEFAULT",
    "ALTER SEQUENCE invoices_id_seq RENAME TO old_ids",
    "ALTER TABLE invoices ALTER id ADD GENERATED ALWAYS AS IDENTITY",
    "SELECT setval('invoices_id_seq', nextval('old_ids'), false)",
    "DROP SEQUENCE old_ids",
]
INSERT = "INSERT INTO invoices (amount) SELECT generate_series(1, 10)"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        migrator, inserter = cluster.open_connection(0), cluster.open_connection(1)
        migrator.execute(
            "CREATE TABLE invoices (id serial, amount int); INSERT INTO invoices DEFAULT VALUES"
        )
        if options.control:
            inserter.execute(INSERT)
        try:
            with migrator.transaction():
                for statement in MIGRATION:
                    migrator.execute(statement)
                if not options.control:
                    inserter.execute(INSERT)
        except psycopg.errors.SerializationFailure:
            return
        inserter.execute(INSERT)
        query = "SELECT id FROM invoices GROUP BY id HAVING count(*) > 1 ORDER BY id"
        if ids := [row[0] for row in inserter.execute(query)]:
            raise BugFound(f"expected distinct ids or 40001, actual duplicates {ids}")


run_reproduction(reproduce_bug)
