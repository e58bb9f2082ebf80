"""SCH9, LCK10: an id repeats if one statement calls nextval and a higher setval.

That statement counts as the reservation of a block, so its re-execution keeps the value although a
load under LOCK TABLE has stored it. PostgreSQL makes the load wait, and stores 3 distinct ids.

Depends on timing. --control calls setval in a separate statement.
"""
import argparse
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, run_reproduction, start_cluster
from psycopg import errors

SCHEMA = """
    CREATE TABLE parcels (id bigserial, origin text);
    INSERT INTO parcels (origin) VALUES ('first')"""
INSERT = "INSERT INTO parcels VALUES (nextval('parcels_id_seq'), 'depot')"
SETVAL = "SELECT setval('parcels_id_seq', max(id) + 1) FROM"
COMBINED_STATEMENT = f"WITH inserted AS ({INSERT} RETURNING id) {SETVAL} inserted"
SEPARATE_STATEMENTS = f"{INSERT}; {SETVAL} parcels"
LOAD = f"""
    BEGIN;
    LOCK TABLE parcels;
    INSERT INTO parcels SELECT max(id) + 1, 'loaded' FROM parcels;
    {SETVAL} parcels;
    COMMIT"""
SLEEP_SECONDS = 3


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster, ThreadPoolExecutor(1) as executor:
        depot, loader = cluster.open_connection(0), cluster.open_connection(1)
        loader.execute(SCHEMA)
        request = SEPARATE_STATEMENTS if options.control else COMBINED_STATEMENT
        insert = executor.submit(depot.execute, f"{request}; SELECT pg_sleep({SLEEP_SECONDS})")
        time.sleep(SLEEP_SECONDS / 2)
        loader.execute(LOAD)
        with contextlib.suppress(errors.SerializationFailure):
            insert.result()
        rows = depot.execute("SELECT id, origin FROM parcels ORDER BY id, origin").fetchall()
    if len({row[0] for row in rows}) != len(rows):
        raise BugFound(f"expected distinct ids, got {rows}")


run_reproduction(reproduce_bug)
