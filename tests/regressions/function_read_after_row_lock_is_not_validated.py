"""TXN9: a volatile function's read after its statement's row lock is not validated.

Under READ COMMITTED, a block's first statement locks or updates a manifest. After that lock, a
VOLATILE function finds that the manifest has no parcel, so the block cancels it. Meanwhile another
session adds a parcel under FOR SHARE, if the manifest is not cancelled. Both commit. In PostgreSQL
15, either the function sees the parcel, or the other session waits and inserts nothing.

Trigger: a STABLE function or the WHEN condition of an AFTER trigger calls the VOLATILE function.
--control calls it directly, and from the body of the trigger.
"""
import argparse
import concurrent.futures
import contextlib

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE manifests (id int PRIMARY KEY, is_checked bool, is_cancelled bool DEFAULT false);
CREATE TABLE parcels (id serial PRIMARY KEY, manifest_id int);
INSERT INTO manifests (id) VALUES (1), (2);
CREATE FUNCTION is_empty(target_id int) RETURNS bool LANGUAGE plpgsql AS $$
BEGIN RETURN NOT EXISTS (SELECT FROM parcels WHERE manifest_id = target_id); END $$;
CREATE FUNCTION can_cancel(target_id int) RETURNS bool STABLE LANGUAGE plpgsql AS $$
BEGIN RETURN is_empty(target_id); END $$;
CREATE FUNCTION cancel_manifest() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF {body_condition} THEN UPDATE manifests SET is_cancelled = true WHERE id = NEW.id; END IF;
    RETURN NULL;
END $$;
CREATE TRIGGER cancel_manifest AFTER UPDATE OF is_checked ON manifests
FOR EACH ROW WHEN ({when_condition}) EXECUTE FUNCTION cancel_manifest()
"""
ADD_PARCEL = """
WITH manifest AS (SELECT id FROM manifests WHERE id = {} AND NOT is_cancelled FOR SHARE)
INSERT INTO parcels (manifest_id) SELECT id FROM manifest"""
LOCK_MANIFEST = "SELECT {}(id) FROM (SELECT id FROM manifests WHERE id = {} FOR UPDATE) AS locked"


def has_cancelled_parcel(cluster: Cluster, manifest_id: int, statement: str) -> bool:
    holder, rival = cluster.open_connection(0), cluster.open_connection(1)

    def add_parcel() -> None:
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            rival.execute(ADD_PARCEL.format(manifest_id))

    with concurrent.futures.ThreadPoolExecutor() as pool:
        holder.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        cursor = holder.execute(statement)
        insertion = pool.submit(add_parcel)
        concurrent.futures.wait([insertion], timeout=2)
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            if cursor.description and cursor.fetchall()[0][0]:
                holder.execute(f"UPDATE manifests SET is_cancelled = true WHERE id = {manifest_id}")
            holder.execute("COMMIT")
        holder.close()
        insertion.result()
    reader = cluster.open_connection(options="-c quorate.read_consistency=strong")
    return bool(reader.execute(
        "SELECT 1 FROM manifests JOIN parcels ON manifest_id = manifests.id"
        f" WHERE is_cancelled AND manifest_id = {manifest_id}").fetchall())


def reproduce_bug(options: argparse.Namespace) -> None:
    body, when = ("is_empty(NEW.id)", "true")[:: 1 if options.control else -1]
    statements = {
        1: LOCK_MANIFEST.format("is_empty" if options.control else "can_cancel", 1),
        2: "UPDATE manifests SET is_checked = true WHERE id = 2",
    }
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        cluster.open_connection().execute(SCHEMA.format(body_condition=body, when_condition=when))
        failures = [statement for manifest_id, statement in statements.items()
                    if has_cancelled_parcel(cluster, manifest_id, statement)]
    if failures:
        raise BugFound(f"expected no parcel on a cancelled manifest, got one after {failures}")


run_reproduction(reproduce_bug)
