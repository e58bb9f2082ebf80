"""TXN9: a read by the VOLATILE function of a cursor is not validated after a row lock.

Under READ COMMITTED, a block locks a manifest FOR UPDATE. A cursor's function then finds that the
manifest has no parcel, so the block cancels it. Meanwhile another session adds a parcel under FOR
SHARE, if the manifest is not cancelled. Both commit. In PostgreSQL 15, the other session waits and
inserts nothing.

Trigger: the session also holds an advisory or table lock, and has locked rows but written none.
--control omits that lock.
"""
import argparse
import concurrent.futures
import contextlib

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE manifests (id int PRIMARY KEY, is_cancelled bool DEFAULT false);
CREATE TABLE parcels (id serial PRIMARY KEY, manifest_id int);
INSERT INTO manifests (id) VALUES (0), (1);
CREATE TABLE unrelated (id int);
CREATE FUNCTION is_empty(target_id int) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN RETURN NOT EXISTS (SELECT FROM parcels WHERE manifest_id = target_id); END $$"""
ADD_PARCEL = """
WITH manifest AS (SELECT id FROM manifests WHERE id = {} AND NOT is_cancelled FOR SHARE)
INSERT INTO parcels (manifest_id) SELECT id FROM manifest"""
LOCK_MANIFEST = "SELECT id FROM manifests WHERE id = {0} FOR UPDATE"
NAMED_LOCKS = ("; SELECT pg_advisory_xact_lock({0})", "; LOCK TABLE unrelated")


def has_cancelled_parcel(cluster: Cluster, manifest_id: int, lock_statement: str) -> bool:
    holder, rival = cluster.open_connection(0), cluster.open_connection(1)

    def add_parcel() -> None:
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            rival.execute(ADD_PARCEL.format(manifest_id))

    with concurrent.futures.ThreadPoolExecutor() as pool:
        holder.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        holder.execute(lock_statement)
        holder.execute(f"DECLARE checks CURSOR FOR SELECT is_empty({manifest_id})")
        is_empty = holder.execute("FETCH ALL FROM checks").fetchall()[0][0]
        insertion = pool.submit(add_parcel)
        concurrent.futures.wait([insertion], timeout=2)
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            if is_empty:
                holder.execute(f"UPDATE manifests SET is_cancelled = true WHERE id = {manifest_id}")
            holder.execute("COMMIT")
        holder.close()
        insertion.result()
    reader = cluster.open_connection(options="-c quorate.read_consistency=strong")
    return bool(reader.execute(
        "SELECT 1 FROM manifests JOIN parcels ON manifest_id = manifests.id"
        f" WHERE is_cancelled AND manifest_id = {manifest_id}").fetchall())


def reproduce_bug(options: argparse.Namespace) -> None:
    statements = [(LOCK_MANIFEST + ("" if options.control else suffix)).format(manifest_id)
                  for manifest_id, suffix in enumerate(NAMED_LOCKS)]
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        cluster.open_connection().execute(SCHEMA)
        failures = [statement for manifest_id, statement in enumerate(statements)
                    if has_cancelled_parcel(cluster, manifest_id, statement)]
    if failures:
        raise BugFound(f"expected no parcel on a cancelled manifest, got one after {failures}")


run_reproduction(reproduce_bug)
