"""SCH8, SCH20: setval after an ALTER TABLE or CREATE INDEX that changes nothing repeats an id.

PostgreSQL locks the table for these statements too, so max(id) sees every insert. Here the setval
is not deferred, and both transactions commit. Expected: unique ids, whichever side waits or gets
40001. --control creates neither the column nor the index beforehand, so each statement has an
effect.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster

INSERT = "INSERT INTO parcels DEFAULT VALUES"
CHANGES = (
    "ALTER TABLE parcels ADD COLUMN IF NOT EXISTS note text",
    "CREATE INDEX IF NOT EXISTS parcels_id ON parcels (id)",
)


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        for change in CHANGES:
            operator, client = cluster.open_connection(0), cluster.open_connection(1)
            client.execute("DROP TABLE IF EXISTS parcels; CREATE TABLE parcels (id bigserial)")
            if not options.control:
                client.execute(change)
            client.execute(INSERT)
            for session, statement in (
                (client, "BEGIN"), (client, INSERT),
                (operator, "BEGIN ISOLATION LEVEL READ COMMITTED"), (operator, change),
                (operator, "SELECT setval('parcels_id_seq', max(id)) FROM parcels"),
                (client, "COMMIT"), (operator, "COMMIT"), (client, INSERT),
            ):
                with contextlib.suppress(psycopg.errors.SerializationFailure):
                    session.execute(statement)
            ids = [row_id for (row_id,) in client.execute("SELECT id FROM parcels ORDER BY id")]
            if len(ids) != len(set(ids)):
                failures.append(f"{ids} after {change}")
    if failures:
        raise BugFound(f"expected unique ids, actual {'; '.join(failures)}")


run_reproduction(reproduce_bug)
