"""WAIT1: an UPDATE that has waited stores a sequence value from before its wait, so a version goes
back.

All sessions have quorate.on_conflict = wait. Every change of a row sets version = nextval(...). In
PostgreSQL, an UPDATE that has waited for a change of its row calls nextval again, and a function
calls it only after its lock. So the versions of one row ascend, as a reader of "version > n" needs.

Trigger: the waiter is a one-shot transaction, whose second execution repeats the value of the
first. In the control, it is a transaction block.
"""
import argparse
import concurrent.futures
import contextlib
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
CREATE SEQUENCE versions;
CREATE TABLE parcels (id int PRIMARY KEY, version bigint);
INSERT INTO parcels VALUES (1, 0);
CREATE FUNCTION update_parcel() RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN
    PERFORM FROM parcels WHERE id = 1 FOR UPDATE;
    UPDATE parcels SET version = nextval('versions') WHERE id = 1;
    RETURN currval('versions');
END $$
"""
UPDATE = "UPDATE parcels SET version = nextval('versions') WHERE id = 1 RETURNING version"


def run_statement(connection: psycopg.Connection, statement: str, uses_block: bool) -> int:
    with connection.transaction() if uses_block else contextlib.nullcontext():
        return connection.execute(statement).fetchone()[0]


def list_versions(cluster: Cluster, statement: str, uses_block: bool) -> list[int]:
    """Returns the versions in the order of their commits."""
    holder, waiter = (
        cluster.open_connection(index, options="-c quorate.on_conflict=wait") for index in (0, 1)
    )
    with holder, waiter, concurrent.futures.ThreadPoolExecutor() as pool:
        with holder.transaction():
            holder.execute("SELECT FROM parcels WHERE id = 1 FOR UPDATE")
            waiter_version = pool.submit(run_statement, waiter, statement, uses_block)
            time.sleep(1)
            holder_version = holder.execute(UPDATE).fetchone()[0]
        return [holder_version, waiter_version.result()]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        with cluster.open_connection() as connection:
            connection.execute(SCHEMA)
        versions = {
            name: list_versions(cluster, statement, options.control)
            for name, statement in (("UPDATE", UPDATE), ("function", "SELECT update_parcel()"))
        }
    if any(first >= second for first, second in versions.values()):
        raise BugFound(
            f"expected ascending versions in the order of the commits, actual {versions}"
        )


run_reproduction(reproduce_bug)
