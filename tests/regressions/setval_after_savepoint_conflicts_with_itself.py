"""A migration that repeats its setval after ROLLBACK TO gets 40001 without any other session.

docs/schema.md gives that error only if "another connection takes a value". Trigger: a transaction
alters a serial table, defers a setval under a savepoint, rolls back to it, and calls setval again.
Every attempt on a new connection fails, as each run of a psql script would. PostgreSQL 15 commits.

--control releases the savepoint instead.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ATTEMPT_COUNT = 3
SETUP = """CREATE TABLE parcels (id serial PRIMARY KEY);
INSERT INTO parcels SELECT generate_series(1, 7); SELECT setval('parcels_id_seq', 10)"""
SETVAL = "SELECT setval('parcels_id_seq', max(id)) FROM parcels"


def reproduce_bug(options: argparse.Namespace) -> None:
    statements = ["BEGIN", "ALTER TABLE parcels ADD weight int", "SAVEPOINT step", SETVAL,
                  "RELEASE step" if options.control else "ROLLBACK TO step", SETVAL, "COMMIT"]
    errors = []
    with start_cluster(options, "--writers", 1, "--segments", 2) as cluster:
        with cluster.open_connection() as connection:
            connection.execute(SETUP)
        for _ in range(ATTEMPT_COUNT):
            try:
                with cluster.open_connection() as connection:
                    for statement in statements:
                        connection.execute(statement)
                return
            except psycopg.errors.SerializationFailure as error:
                errors.append(error.diag.message_primary)
    raise BugFound(f"expected a commit, got 40001 in all {ATTEMPT_COUNT} attempts: {errors[-1]}")


run_reproduction(reproduce_bug)
