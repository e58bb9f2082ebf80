"""SCH9, LCK3: after a wait for a lock, a default uses a range from before the holder's setval.

The holder inserts an explicit id and advances the sequence. The waiter is a READ COMMITTED block
whose request has already written. Its next statement sees the holder's row, but takes the same id
from its cached range. --control sends that statement in a request of its own.
"""
import argparse
import concurrent.futures
import contextlib
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
    DROP TABLE IF EXISTS parcels, visits, mutexes;
    CREATE TABLE parcels (id bigserial, origin text);
    CREATE TABLE visits (id bigserial);
    CREATE TABLE mutexes AS SELECT 1 AS id"""
LOAD = """
    INSERT INTO parcels SELECT max(id) + 1, 'loaded' FROM parcels;
    SELECT setval('parcels_id_seq', max(id)) FROM parcels;
    COMMIT"""
INSERT = "INSERT INTO parcels (origin) VALUES ('depot')"
BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
LOCK_BY_POLICY = {
    "error": "SELECT pg_advisory_xact_lock(1)",
    "wait": "SELECT id FROM mutexes FOR UPDATE",
}


def run_case(cluster: Cluster, policy: str, is_control: bool) -> str | None:
    settings = f"-c quorate.on_conflict={policy}"
    depot, loader = (cluster.open_connection(index, options=settings) for index in range(2))
    loader.execute(SCHEMA)
    # The first holder of a row commits a guard, which is a schema change.
    loader.execute(f"{BEGIN}; {LOCK_BY_POLICY[policy]}")
    loader.execute("SELECT count(*) FROM parcels; COMMIT")
    # The second range has two values, of which one remains.
    depot.execute(INSERT)
    depot.execute(INSERT)
    loader.execute(f"{BEGIN}; {LOCK_BY_POLICY[policy]}")
    request = f"{BEGIN}; INSERT INTO visits DEFAULT VALUES; {LOCK_BY_POLICY[policy]}"
    with contextlib.suppress(psycopg.errors.SerializationFailure):
        with concurrent.futures.ThreadPoolExecutor() as pool:
            waiter = pool.submit(depot.execute, request if is_control else f"{request}; {INSERT}")
            time.sleep(0.5)
            loader.execute(LOAD)
            waiter.result()
        if is_control:
            depot.execute(INSERT)
        depot.execute("COMMIT")
        rows = depot.execute("SELECT id, origin FROM parcels ORDER BY id, origin").fetchall()
        if len({row[0] for row in rows}) != len(rows):
            return f"{policy}: expected distinct ids or 40001, got {rows}"
    depot.close()
    return None


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        failures = [run_case(cluster, policy, options.control) for policy in LOCK_BY_POLICY]
        if any(failures):
            raise BugFound("; ".join(filter(None, failures)))


run_reproduction(reproduce_bug)
