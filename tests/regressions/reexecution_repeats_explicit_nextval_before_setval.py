"""SCH9, LCK10: a re-execution repeats an explicit nextval that a load under LOCK TABLE has stored.

As reexecution_after_own_setval_repeats_id.py, but the INSERT calls nextval instead of the default.
--control omits the setval of the one-shot transaction.
"""
import argparse
import concurrent.futures
import contextlib
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SETVAL = "SELECT setval('parcels_id_seq', max(id)) FROM parcels;"
LOAD = f"""
    BEGIN;
    LOCK TABLE parcels;
    INSERT INTO parcels SELECT max(id) + 1, 'loaded' FROM parcels;
    {SETVAL}
    COMMIT"""


def run_case(cluster: Cluster, constraint: str, is_control: bool) -> str | None:
    depot, loader = cluster.open_connection(0), cluster.open_connection(1)
    loader.execute(f"""
        DROP TABLE IF EXISTS parcels;
        CREATE TABLE parcels (id bigserial {constraint}, origin text);
        INSERT INTO parcels (origin) VALUES ('first')""")
    request = f"""
        INSERT INTO parcels VALUES (nextval('parcels_id_seq'), 'depot');
        {"" if is_control else SETVAL}
        SELECT pg_sleep(1)"""
    with contextlib.suppress(psycopg.errors.SerializationFailure):
        with concurrent.futures.ThreadPoolExecutor() as pool:
            insert = pool.submit(depot.execute, request)
            time.sleep(0.3)
            loader.execute(LOAD)
            if isinstance(insert.exception(), psycopg.errors.UniqueViolation):
                return f"{constraint=}: expected 3 distinct ids or 40001, got 23505"
            insert.result()
        rows = depot.execute("SELECT id, origin FROM parcels ORDER BY id, origin").fetchall()
        if len({row[0] for row in rows}) != 3:
            return f"{constraint=}: expected 3 distinct ids or 40001, got {rows}"
    return None


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        failures = [run_case(cluster, text, options.control) for text in ("PRIMARY KEY", "")]
        if any(failures):
            raise BugFound("; ".join(filter(None, failures)))


run_reproduction(reproduce_bug)
