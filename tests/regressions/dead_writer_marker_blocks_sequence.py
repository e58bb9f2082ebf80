"""P4, DUR24: after a writer dies in the retry of a sequence restart, nextval fails without end.

The retry stores a marker with a timeout of twice the lost attempt plus 0.5 s. Each nextval waits
that long from its own start, so a client whose statement_timeout is shorter never erases the
marker. Expected: an insert with nextval commits on the surviving writer within 5 s of the crash.
--control rolls the retry back before the crash.
"""
import argparse
import signal
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

MIGRATION_SECONDS = 3
OBSERVATION_SECONDS = 30
RESTART = "BEGIN; ALTER SEQUENCE labels RESTART WITH 1"
INSERT = "INSERT INTO parcels VALUES (nextval('labels'))"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        operator, client = cluster.open_connection(0), cluster.open_connection(1)
        client.execute("CREATE SEQUENCE labels; CREATE TABLE parcels (label bigint)")
        client.execute("SET statement_timeout = '5s'")
        operator.execute(RESTART)
        client.execute(INSERT)
        time.sleep(MIGRATION_SECONDS)
        try:
            operator.execute("COMMIT")
            raise RuntimeError("expected 40001 for the first attempt")
        except psycopg.errors.SerializationFailure:
            operator.execute(RESTART)
        if options.control:
            operator.execute("ROLLBACK")
        cluster.signal_nodes(signal.SIGKILL, "writer-1")
        crash_time = time.monotonic()
        failure_count = 0
        while time.monotonic() - crash_time < OBSERVATION_SECONDS:
            try:
                client.execute(INSERT)
                break
            except (psycopg.errors.QueryCanceled, psycopg.errors.SerializationFailure):
                failure_count += 1
        else:
            client.execute("SET statement_timeout = 0")
            start_time = time.monotonic()
            client.execute(INSERT)
            raise BugFound(
                f"expected a commit within 5 s, actual none in {OBSERVATION_SECONDS} s"
                f" ({failure_count} timeouts); an insert without statement_timeout then waited"
                f" {time.monotonic() - start_time:.1f} s")
        if (duration := time.monotonic() - crash_time) > 5:
            raise BugFound(f"expected a commit within 5 s, actual after {duration:.1f} s")


run_reproduction(reproduce_bug)
