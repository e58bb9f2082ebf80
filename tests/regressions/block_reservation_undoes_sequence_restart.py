"""SCH8: setval(s, nextval(s) + n) undoes a concurrent ALTER SEQUENCE RESTART, so values repeat.

One session reserves blocks of values. Another restarts the sequence at a higher value, to skip the
ids of imported rows. Both succeed, but the sequence is then behind the restart value: nextval has
used the old counter, and setval the new one. In PostgreSQL 15, the ALTER waits for that statement.

Trigger: setval runs after the commit of the restart, and before the erasure of the old counter.
--control calls only nextval.

Depends on timing.
"""
import argparse
import concurrent.futures
import contextlib
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

RESERVE_BLOCK = "SELECT setval('ids', nextval('ids') + 5)"
RESTART_STEP = 10**9
TIMEOUT_SECONDS = 30


def reproduce_bug(options: argparse.Namespace) -> None:
    with (start_cluster(options, "--writers", 2, "--segments", 2) as cluster,
          concurrent.futures.ThreadPoolExecutor() as pool):
        migration = cluster.open_connection(0)
        migration.execute("CREATE SEQUENCE ids")
        client = cluster.open_connection(1)

        def restart_sequence(value: int) -> bool:
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                migration.execute(f"ALTER SEQUENCE ids RESTART WITH {value}")
                return True
            return False

        deadline = time.monotonic() + (5 if options.control else TIMEOUT_SECONDS)
        restart_value = 0
        while time.monotonic() < deadline:
            restart_value += RESTART_STEP
            restart = pool.submit(restart_sequence, restart_value)
            while not restart.done():
                with contextlib.suppress(psycopg.errors.SerializationFailure):
                    client.execute("SELECT nextval('ids')" if options.control else RESERVE_BLOCK)
            value = migration.execute("SELECT nextval('ids')").fetchall()[0][0]
            if restart.result() and value < restart_value:
                raise BugFound(f"expected nextval >= {restart_value} after RESTART, got {value}")


run_reproduction(reproduce_bug)
