"""FEED4, TXN7: a read-only transaction on a slot's exported snapshot must not get 40001.

A consumer creates a slot and exports its snapshot. An unrelated session of that writer then asks
for its transaction id, and commits. The initial copy imports the snapshot, calls txid_current(),
reads a table, and commits. The commit got 40001. PostgreSQL 15 commits.

With --control, the unrelated session does not ask for its id.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def check_initial_copy(dsn: str, is_control: bool) -> None:
    session = psycopg.connect(dsn, autocommit=True, prepare_threshold=None)
    session.execute(
        "CREATE TABLE parcels (id int PRIMARY KEY); CREATE PUBLICATION copy FOR TABLE parcels"
    )
    consumer = psycopg.connect(dsn, autocommit=True, replication="database")
    snapshot_name = consumer.execute(
        "CREATE_REPLICATION_SLOT copy TEMPORARY LOGICAL pgoutput EXPORT_SNAPSHOT"
    ).fetchall()[0][2]
    session.execute("SELECT 1" if is_control else "SELECT pg_current_xact_id()")
    copier = psycopg.connect(dsn, autocommit=True, prepare_threshold=None)
    for statement in (
        "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY",
        f"SET TRANSACTION SNAPSHOT '{snapshot_name}'",
        "SELECT txid_current()",
        "TABLE parcels",
        "COMMIT",
    ):
        try:
            copier.execute(statement)
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected a commit, got 40001 at {statement}") from error


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--writer-threads", 1) as cluster:
        check_initial_copy(cluster.dsns[0], options.control)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
