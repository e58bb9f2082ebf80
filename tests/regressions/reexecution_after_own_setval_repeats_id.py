"""SCH9, LCK10: a re-executed transaction that calls setval keeps an id of a load under LOCK TABLE.

A one-shot transaction inserts a default id and calls setval(s, max(id)). It loses to a load that
locks the table, inserts max(id) + 1 and calls setval. The re-execution repeats the value from
before its own setval, and stores a duplicate id or gets 23505. In PostgreSQL the load waits.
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
        INSERT INTO parcels (origin) VALUES ('depot');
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
