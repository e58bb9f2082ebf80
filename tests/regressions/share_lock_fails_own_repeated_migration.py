"""A repeated migration that holds a SHARE lock and writes nothing always fails at its COMMIT.

No other session exists. The transaction is READ COMMITTED, and its schema statement has no effect.
It conflicts with the fence that its own COMMIT publishes for the LOCK TABLE.

--control locks in EXCLUSIVE mode.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster
from psycopg import errors

SCHEMA = "CREATE TABLE parcels (id int, grams int); CREATE INDEX parcels_grams ON parcels (grams)"
ATTEMPT_COUNT = 5
MIGRATIONS = (
    ("CREATE INDEX IF NOT EXISTS parcels_grams ON parcels (grams)", "SELECT count(*) FROM parcels"),
    ("ALTER TABLE parcels ADD IF NOT EXISTS grams int",
     "UPDATE parcels SET grams = 0 WHERE grams IS NULL"),
)


def reproduce_bug(options: argparse.Namespace) -> None:
    lock = f"LOCK TABLE parcels IN {'EXCLUSIVE' if options.control else 'SHARE'} MODE"
    failures = []
    with start_cluster(options, "--writers", 1) as cluster, cluster.open_connection() as connection:
        connection.execute(SCHEMA)
        for migration in MIGRATIONS:
            statements = ("BEGIN ISOLATION LEVEL READ COMMITTED", lock, *migration, "COMMIT")
            for _ in range(ATTEMPT_COUNT):
                try:
                    for statement in statements:
                        connection.execute(statement)
                    break
                except errors.SerializationFailure:
                    connection.execute("ROLLBACK")
            else:
                failures.append(migration)
    if failures:
        raise BugFound(f"expected a commit, got 40001 in {ATTEMPT_COUNT} attempts of {failures}")


run_reproduction(reproduce_bug)
