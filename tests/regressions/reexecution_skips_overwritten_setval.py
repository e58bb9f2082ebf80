"""SCH9, TXN4: a committed transaction's setval is lost if the winner's setval has overwritten it.

Two loads lock one row, insert explicit ids and call setval(s, max(id)). The first one loses, and is
re-executed or replayed after the second. Its setval to 3 counts as done, although the winner has
moved the sequence to 2. Both commit, and the next default repeats id 3. PostgreSQL gives 4.
--control commits the first load before the second starts.
"""
import argparse
import concurrent.futures
import contextlib
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

LOAD = """
    BEGIN ISOLATION LEVEL READ COMMITTED;
    UPDATE imports SET total = total + 1;
    INSERT INTO parcels VALUES ({id}, 'loaded');
    SELECT setval('parcels_id_seq', max(id)) FROM parcels"""


def run_case(cluster: Cluster, is_replayed: bool, is_control: bool) -> str | None:
    first, second = cluster.open_connection(0), cluster.open_connection(1)
    second.execute("""
        DROP TABLE IF EXISTS parcels, imports;
        CREATE TABLE parcels (id bigserial, origin text);
        CREATE TABLE imports AS SELECT 0 AS total;
        INSERT INTO parcels (origin) VALUES ('first')""")

    def run_first_load() -> None:
        if is_replayed:
            first.execute("SET quorate.on_conflict = replay")
            first.execute(LOAD.format(id=3))
            time.sleep(1)
            first.execute("COMMIT")
        else:
            first.execute(f"{LOAD.format(id=3)}; SELECT pg_sleep(1); COMMIT")

    with contextlib.suppress(psycopg.errors.SerializationFailure):
        with concurrent.futures.ThreadPoolExecutor() as pool:
            load = pool.submit(run_first_load)
            time.sleep(0.3)
            if is_control:
                load.result()
            second.execute(f"{LOAD.format(id=2)}; COMMIT")
            load.result()
        first.execute("INSERT INTO parcels (origin) VALUES ('depot')")
        rows = first.execute("SELECT id, origin FROM parcels ORDER BY id, origin").fetchall()
        if len({row[0] for row in rows}) != 4:
            return f"{is_replayed=}: expected 4 distinct ids or 40001, got {rows}"
    return None


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        failures = [run_case(cluster, value, options.control) for value in (False, True)]
        if any(failures):
            raise BugFound("; ".join(filter(None, failures)))


run_reproduction(reproduce_bug)
