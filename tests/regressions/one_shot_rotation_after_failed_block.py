"""A one-shot rotation repeats ids if the session's previous rotation was a block that got 40001.

Expected: the new sequence starts after the ids of the concurrent insert.
--control runs the one-shot rotation in a new session.
"""
import argparse
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import BugFound, run_reproduction, start_cluster, wait_until

CREATE_TABLE = "CREATE TABLE events (id bigserial PRIMARY KEY)"
INSERT = "INSERT INTO events SELECT FROM generate_series(1, 10) RETURNING id"
SAVE_START = "SELECT set_config('rotation.start', nextval('events_id_seq')::text, true)"
LAST_VALUE = "SELECT last_value FROM events_id_seq"
REPLACE_TABLE = f"""
ALTER TABLE events RENAME TO old_events;
{CREATE_TABLE};
SELECT setval(pg_get_serial_sequence('events', 'id'), current_setting('rotation.start')::bigint)
"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster, ThreadPoolExecutor(1) as executor:
        migration = cluster.open_connection(0)
        migration.execute(CREATE_TABLE)
        migration.execute(INSERT)  # Leaves a cached range.
        old_ids = set(cluster.open_connection(1).execute(INSERT))
        try:
            for sql in ("BEGIN", "INSERT INTO events DEFAULT VALUES",
                        SAVE_START.replace("nextval", "currval"), REPLACE_TABLE, "COMMIT"):
                migration.execute(sql)
            raise RuntimeError("expected 40001 for the outdated value of the block")
        except psycopg.errors.SerializationFailure:
            migration.rollback()
        if options.control:
            migration = cluster.open_connection(0)
        migration.execute("SELECT 1")  # The rotation must not be the first to load the catalog.
        client = cluster.open_connection(1)
        last_value = client.execute(LAST_VALUE).fetchone()
        rotation = executor.submit(migration.execute,
                                   f"{SAVE_START}; SELECT pg_sleep(1); {REPLACE_TABLE}")
        if not wait_until(lambda: client.execute(LAST_VALUE).fetchone() != last_value, 60):
            raise RuntimeError("the rotation did not call nextval within 60 s")
        old_ids |= set(client.execute(INSERT))
        rotation.result()
        if repeated_ids := old_ids.intersection(client.execute(INSERT)):
            raise BugFound(f"expected distinct ids, actual {len(repeated_ids)} repeated")


run_reproduction(reproduce_bug)
