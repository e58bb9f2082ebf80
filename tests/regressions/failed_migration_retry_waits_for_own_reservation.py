"""TXN17, TXN24, SCH5: the failed COMMIT of a retried migration waits for its own reservation.

A migration updates a version row and adds a CHECK. Its first attempt takes 3 s and loses. The retry
takes milliseconds, but its COMMIT finds a violating row that another session has just written. The
error 23514 arrives only after twice the duration of the first attempt, which can be 2 minutes.
Meanwhile no session can write the reserved pages.

Trigger: the COMMIT of a retry fails after it has published its constraint. --control omits the
first attempt, so the failing COMMIT has no reservation.
"""
import argparse
import concurrent.futures
import contextlib
import time
from typing import Any

import psycopg
from harness import BugFound, TriggerMissed, run_reproduction, start_cluster

FIRST_ATTEMPT_SECONDS = 3
MAX_DELAY_SECONDS = 2
SCHEMA = """
CREATE TABLE versions (number int); INSERT INTO versions VALUES (1);
CREATE TABLE parcels (id int PRIMARY KEY, grams int); INSERT INTO parcels VALUES (1, 1)"""
MIGRATION = ("BEGIN", "UPDATE versions SET number = number + 1",
             "ALTER TABLE parcels ADD CHECK (grams > 0)")


def begin_migration(connection: psycopg.Connection[Any]) -> None:
    for statement in MIGRATION:
        connection.execute(statement)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        migrator, rival = cluster.open_connection(0), cluster.open_connection(1)
        rival.execute(SCHEMA)
        if not options.control:
            begin_migration(migrator)
            time.sleep(FIRST_ATTEMPT_SECONDS)
            rival.execute("UPDATE versions SET number = number + 1")
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                migrator.execute("COMMIT")
        begin_migration(migrator)
        rival.execute("INSERT INTO parcels VALUES (2, -1)")
        start_time = time.monotonic()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            commit = pool.submit(migrator.execute, "COMMIT")
            time.sleep(0.3)
            rival.execute("UPDATE versions SET number = number + 1")
            write_seconds = time.monotonic() - start_time
        commit_seconds = time.monotonic() - start_time
    if not isinstance(commit.exception(), psycopg.errors.CheckViolation):
        raise TriggerMissed(f"expected 23514 from COMMIT, got {commit.exception()!r}")
    if commit_seconds > MAX_DELAY_SECONDS:
        raise BugFound(f"expected 23514 within {MAX_DELAY_SECONDS} s, got it after "
                       f"{commit_seconds:.1f} s; another write ended after {write_seconds:.1f} s")


run_reproduction(reproduce_bug)
