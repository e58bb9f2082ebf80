"""SCH9, TXN2: the setval of a transaction that loses its row lock moves a sequence behind a new id.

Every user of the table first locks one row. An insert takes id 2 under that lock. A second block
also gets the lock, which is optimistic, and calls setval(s, max(id)) with 1. The insert commits,
the second block gets 40001, and the next default repeats id 2. PostgreSQL makes that block wait.
--control commits the insert before the second block.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT id FROM mutexes FOR UPDATE"
INSERT = "INSERT INTO parcels (origin) VALUES ('depot')"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        depot, loader = cluster.open_connection(0), cluster.open_connection(1)
        loader.execute(f"""
            CREATE TABLE parcels (id bigserial, origin text);
            CREATE TABLE mutexes AS SELECT 1 AS id;
            {INSERT}""")
        depot.execute(BEGIN)
        depot.execute(INSERT)
        if options.control:
            depot.execute("COMMIT")
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            loader.execute(BEGIN)
            loader.execute("SELECT setval('parcels_id_seq', max(id)) FROM parcels")
        for connection in (depot, loader):
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                connection.execute("COMMIT")
        depot.execute(f"{BEGIN}; {INSERT}; COMMIT")
        ids = [row[0] for row in depot.execute("SELECT id FROM parcels ORDER BY id")]
    if len(set(ids)) != len(ids):
        raise BugFound(f"expected distinct ids, got {ids}")


run_reproduction(reproduce_bug)
