"""SCH9: a re-execution skips its setval although a rival's cached range covers the position.

Two loads lock one row, insert explicit ids and call setval(s, max(id)). The first sets 20 and
loses. The winner sets 2 and takes defaults, whose range reaches beyond 20. The counter is not
behind 20, so the re-execution skips its setval and commits. The winner's range stays valid, and
repeats id 20. --control commits the first load before the second starts.
"""
import argparse
import concurrent.futures
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE parcels (id bigserial, origin text);
    CREATE TABLE imports AS SELECT 0 AS total;
    INSERT INTO parcels (origin) VALUES ('first')"""
LOAD = """
    BEGIN ISOLATION LEVEL READ COMMITTED;
    UPDATE imports SET total = total + 1;
    INSERT INTO parcels VALUES ({id}, 'loaded');
    SELECT setval('parcels_id_seq', max(id)) FROM parcels"""
INSERT = "INSERT INTO parcels (origin) SELECT 'depot' FROM generate_series(1, 16)"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        first, second = cluster.open_connection(0), cluster.open_connection(1)
        second.execute(SCHEMA)
        with concurrent.futures.ThreadPoolExecutor() as pool:
            load = pool.submit(first.execute, f"{LOAD.format(id=20)}; SELECT pg_sleep(1); COMMIT")
            time.sleep(0.3)
            if options.control:
                load.result()
            second.execute(f"{LOAD.format(id=2)}; COMMIT")
            second.execute(INSERT)
            try:
                load.result()
            except psycopg.errors.SerializationFailure:
                return
        second.execute(INSERT)
        rows = second.execute("SELECT id FROM parcels GROUP BY id HAVING count(*) > 1").fetchall()
    if rows:
        raise BugFound(f"expected distinct ids or 40001, got the duplicates {rows}")


run_reproduction(reproduce_bug)
