"""SCH3, SCH4: the cancellation of one unnamed CREATE INDEX failed another, and left no index.

Two sessions run `CREATE INDEX ON parcels (code)`, and the first is cancelled, as a client does that
repeats a statement after its timeout. In PostgreSQL and in 0.4.0, the second succeeds.

Trigger: both statements are unnamed, so they share one index. The control names them differently.
"""
import argparse
import concurrent.futures
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster, wait_until

INDEX_QUERY = """SELECT indisvalid FROM pg_index
    WHERE indrelid = 'parcels'::regclass AND NOT indisprimary"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        first, second, observer = (cluster.open_connection(index) for index in (0, 1, 1))
        first.execute("CREATE TABLE parcels (id int PRIMARY KEY, code text)")
        first.execute("INSERT INTO parcels SELECT n, md5(n::text) FROM generate_series(1, 1e6) n")
        names = ("first_index", "second_index") if options.control else ("", "")
        statements = [f"CREATE INDEX {name} ON parcels (code)" for name in names]
        with concurrent.futures.ThreadPoolExecutor() as pool:
            first_build = pool.submit(first.execute, statements[0])
            wait_until(lambda: observer.execute(INDEX_QUERY).fetchall(), 10)
            second_build = pool.submit(second.execute, statements[1])
            time.sleep(0.1)
            first.cancel()
        if not isinstance(first_build.exception(), psycopg.errors.QueryCanceled):
            print("SKIPPED: the cancellation missed the first build")
            return
        indexes = cluster.open_connection().execute(INDEX_QUERY).fetchall()
    if (error := second_build.exception()) or indexes != [(True,)]:
        raise BugFound(f"expected one valid index, actual {indexes} after {error!r}")


run_reproduction(reproduce_bug)
