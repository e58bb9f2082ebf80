"""SCH9, LCK10: an insert that loses to a load under LOCK TABLE keeps an id from before the setval.

The load locks the table, inserts explicit ids after max(id), and advances the sequence. PostgreSQL
orders the insert before or after all of that, so the ids differ. Here the loser is re-executed or
replayed after the load with its old value: it stores a duplicate id, or its ON CONFLICT clause
discards the new row. --control commits the insert before the load.
"""
import argparse
import concurrent.futures
import contextlib
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

LOAD = """
    BEGIN;
    LOCK TABLE parcels;
    INSERT INTO parcels SELECT max(id) + 1, 'loaded' FROM parcels;
    SELECT setval('parcels_id_seq', max(id)) FROM parcels;
    COMMIT"""
INSERT = "INSERT INTO parcels (origin) VALUES ('depot') ON CONFLICT DO NOTHING"


def run_case(cluster: Cluster, constraint: str, is_replayed: bool, is_control: bool) -> str | None:
    depot, loader = cluster.open_connection(0), cluster.open_connection(1)
    loader.execute(f"""
        DROP TABLE IF EXISTS parcels;
        CREATE TABLE parcels (id bigserial {constraint}, origin text);
        INSERT INTO parcels (origin) VALUES ('first')""")
    with contextlib.suppress(psycopg.errors.SerializationFailure):
        if is_replayed:
            depot.execute("SET quorate.on_conflict = replay")
            depot.execute("BEGIN")
            depot.execute(INSERT)
            if is_control:
                depot.execute("COMMIT")
            loader.execute(LOAD)
            depot.execute("COMMIT")
        else:
            with concurrent.futures.ThreadPoolExecutor() as pool:
                insert = pool.submit(depot.execute, f"{INSERT}; SELECT pg_sleep(1)")
                time.sleep(0.3)
                if is_control:
                    insert.result()
                loader.execute(LOAD)
                insert.result()
        rows = depot.execute("SELECT id, origin FROM parcels ORDER BY id, origin").fetchall()
        if len({row[0] for row in rows}) != 3:
            return f"{is_replayed=}, {constraint=}: expected 3 distinct ids or 40001, got {rows}"
    return None


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        failures = [
            run_case(cluster, constraint, is_replayed, options.control)
            for is_replayed in (False, True)
            for constraint in ("PRIMARY KEY", "")
        ]
        if any(failures):
            raise BugFound("; ".join(filter(None, failures)))


run_reproduction(reproduce_bug)
