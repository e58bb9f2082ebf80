"""READ COMMITTED: a VOLATILE function finds equal rows unequal after a concurrent ALTER TABLE.

A block builds a row of the type parcels from each request, and a function looks for an equal row in
an archive. Another session adds a column to parcels, drops its last column, or widens a type. The
argument keeps the old row type, and the function's query uses the new one. The archived parcel then
counts as new, and the block charges it again and commits. It is archived under either definition.
A function that passes its argument on gets 42804 instead.

--control commits each ALTER TABLE before the block.
"""
import argparse
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
DROP SCHEMA public CASCADE; CREATE SCHEMA public;
CREATE TABLE parcels (id int, weight int, legacy_flags int);
CREATE TABLE requests AS SELECT 1 AS id, '{"id": 1, "weight": 20}'::jsonb AS payload;
CREATE TABLE archive AS TABLE requests;
CREATE TABLE charges (request_id int);
CREATE FUNCTION is_archived(parcel parcels) RETURNS boolean LANGUAGE sql AS
  'SELECT count(*) > 0 FROM archive, jsonb_populate_record(NULL::parcels, payload) archived
   WHERE archived = parcel'
"""
# pg_sleep stands for the earlier rows of a long scan.
QUERY = """SELECT pg_sleep(1), requests.id, is_archived(parcel)
           FROM requests, jsonb_populate_record(NULL::parcels, payload) parcel"""
ACTIONS = ["ADD note text", "DROP legacy_flags", "ALTER weight TYPE bigint"]


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2) as cluster:
        billing, migration = cluster.open_connection(0), cluster.open_connection(1)
        for action in ACTIONS:
            migration.execute(SCHEMA)
            timer = threading.Timer(0.3, migration.execute, [f"ALTER TABLE parcels {action}"])
            timer.start()
            if options.control:
                timer.join()
            try:
                billing.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
                [(_, request_id, is_archived)] = billing.execute(QUERY).fetchall()
                if not is_archived:
                    billing.execute("INSERT INTO charges VALUES (%s)", [request_id])
                billing.execute("COMMIT")
            except psycopg.errors.SerializationFailure:
                billing.execute("ROLLBACK")
            timer.join()
            if billing.execute("TABLE charges").fetchall():
                failures.append(action)
    if failures:
        raise BugFound(f"expected no charge or 40001, got a charge after each of {failures}")


run_reproduction(reproduce_bug)
