"""SCH8: a restart of a sequence and a concurrent nextval both commit, and a value repeats.

Trigger: a split has put the counter and the marker of its replacement on different leaves, and
nextval races with the migration's COMMIT. The counters of other sequences cause the splits.
--control calls nextval after the COMMIT.
Depends on timing.
"""
import argparse
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SEQUENCE_COUNT = 400
DURATION_SECONDS = 15


def reproduce_bug(options: argparse.Namespace) -> None:
    names = [f"s{index}" for index in range(SEQUENCE_COUNT)]
    with start_cluster(options, "--writers", 2) as cluster, ThreadPoolExecutor() as pool:
        rival = cluster.open_connection(1)
        rival.execute(";".join(f"CREATE SEQUENCE {name} CACHE 1" for name in names))
        rival.execute("BEGIN;" + ";".join(f"ALTER SEQUENCE {name} CACHE 1" for name in names))
        rival.execute("SELECT " + ",".join(f"nextval('{name}')" for name in names))
        rival.execute("COMMIT")
        deadline = time.monotonic() + DURATION_SECONDS
        for index, name in enumerate(names):
            if time.monotonic() > deadline:
                break
            next_value = f"SELECT nextval('{name}')"
            # A connection that has lost would make the rival wait for its retry.
            with cluster.open_connection(0) as migration:
                migration.execute(f"BEGIN; ALTER SEQUENCE {name} MAXVALUE 1000000")
                rival.execute(next_value)
                value = migration.execute(next_value).fetchone()[0]
                migration.execute(f"ALTER SEQUENCE {name} RESTART WITH {value + 1}")
                call = None if options.control else pool.submit(rival.execute, next_value)
                with contextlib.suppress(psycopg.errors.SerializationFailure):
                    migration.execute("COMMIT")
                first = (call.result() if call else rival.execute(next_value)).fetchone()[0]
                if migration.execute(next_value).fetchone()[0] == first:
                    raise BugFound(f"expected unique values of {name}, got {first} twice")


run_reproduction(reproduce_bug)
