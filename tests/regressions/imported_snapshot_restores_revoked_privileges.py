"""A transaction that imports a slot's snapshot has the privileges of that snapshot (SEC7, SEC17).

A role with REPLICATION exports a snapshot and keeps that connection idle. A superuser revokes its
SELECT and REPLICATION. A transaction that starts afterwards, on a new connection, imports the
snapshot and reads the table. PostgreSQL 15 gives 42501.

--control imports no snapshot.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE USER depot REPLICATION PASSWORD 'depot';
    CREATE TABLE cards (number text);
    INSERT INTO cards VALUES ('4111-1111');
    GRANT SELECT ON cards TO depot"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        superuser = cluster.open_connection()
        superuser.execute(SCHEMA)
        exporter = cluster.open_connection(user="depot", password="depot", replication="database")
        snapshot_name = exporter.execute(
            "CREATE_REPLICATION_SLOT feed TEMPORARY LOGICAL pgoutput EXPORT_SNAPSHOT").fetchone()[2]
        superuser.execute("REVOKE SELECT ON cards FROM depot; ALTER ROLE depot NOREPLICATION")
        depot = cluster.open_connection(user="depot", password="depot")
        depot.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        try:
            if not options.control:
                depot.execute(f"SET TRANSACTION SNAPSHOT '{snapshot_name}'")
            rows = depot.execute("TABLE cards").fetchall()
        except psycopg.errors.InsufficientPrivilege:
            return
        raise BugFound(f"expected 42501, actual {rows}")


run_reproduction(reproduce_bug)
