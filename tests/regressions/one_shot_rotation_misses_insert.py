"""A one-shot rotation that starts with nextval(old) misses a concurrent insert, and repeats ids.

Expected: a re-execution, in which the new sequence starts after the ids of that insert. --control
starts with a schema change.
"""
import argparse
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, run_reproduction, start_cluster, wait_until

CREATE_TABLE = "CREATE TABLE events (id bigserial PRIMARY KEY)"
INSERT = "INSERT INTO events SELECT FROM generate_series(1, 10) RETURNING id"
IS_CALLED = "SELECT is_called FROM events_id_seq"
ROTATION = f"""
SELECT set_config('rotation.start', nextval('events_id_seq')::text, true);
SELECT pg_sleep(1);
ALTER TABLE events RENAME TO old_events;
{CREATE_TABLE};
SELECT setval(pg_get_serial_sequence('events', 'id'), current_setting('rotation.start')::bigint)
"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster, ThreadPoolExecutor(1) as executor:
        migration, client = cluster.open_connection(0), cluster.open_connection(1)
        migration.execute(CREATE_TABLE)
        migration.execute("SELECT 1")  # The rotation must not be the first to load the catalog.
        prefix = "CREATE TABLE depots (id integer);" if options.control else ""
        rotation = executor.submit(migration.execute, prefix + ROTATION)
        if not wait_until(lambda: client.execute(IS_CALLED).fetchone() == (True,), 60):
            raise RuntimeError("the rotation did not call nextval within 60 s")
        first_ids = set(client.execute(INSERT))
        rotation.result()
        if repeated_ids := first_ids.intersection(client.execute(INSERT)):
            raise BugFound(f"expected distinct ids, actual {len(repeated_ids)} repeated")


run_reproduction(reproduce_bug)
