"""TXN9, SCH8: after a write under READ COMMITTED, nextval still resolves to an outdated sequence.

Trigger: after the transaction's first write, another session commits a change after which the
argument of nextval means another sequence, although no sequence has lost its name: a table swap
under pg_get_serial_sequence, or a new sequence earlier in search_path. The transaction commits a
value that the current sequence gives out too. PostgreSQL 15 uses the current sequence.

--control commits the change before the first write.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """CREATE SCHEMA tenant; CREATE SEQUENCE public.ids; CREATE TABLE events (id int);
CREATE TABLE parcels (id serial); CREATE TABLE new_parcels (id serial);
CREATE TABLE labels (source text, id int)"""
CHANGES = {
    "pg_get_serial_sequence('parcels', 'id')":
        "ALTER TABLE parcels RENAME TO old_parcels; ALTER TABLE new_parcels RENAME TO parcels",
    "'ids'": "CREATE SEQUENCE tenant.ids",
}
SETTINGS = "-c quorate.read_consistency=strong -c search_path=tenant,public"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        cluster.open_connection().execute(SETUP)
        worker, migration = (cluster.open_connection(index, options=SETTINGS) for index in (0, 1))
        for argument, change in CHANGES.items():
            insert = f"INSERT INTO labels VALUES ($${argument}$$, nextval({argument}))"
            if options.control:
                migration.execute(change)
            worker.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            worker.execute("INSERT INTO events VALUES (1)")
            if not options.control:
                migration.execute(change)
            try:
                worker.execute(insert)
                worker.execute("COMMIT")
            except psycopg.errors.SerializationFailure:
                worker.execute("ROLLBACK")
            migration.execute(insert)
        duplicates = migration.execute(
            "SELECT source, id FROM labels GROUP BY source, id HAVING count(*) > 1").fetchall()
    if duplicates:
        raise BugFound(f"expected unique ids or 40001, got twice: {duplicates}")


run_reproduction(reproduce_bug)
