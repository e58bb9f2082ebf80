"""TXN16: a READ ONLY block under READ COMMITTED gets 40001 after a rename that PostgreSQL neither
delays nor reports to it.

The renamed sequence or type only appears in a default of a table that the block has read.
--control renames objects that the table does not use.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        reader, migration = cluster.open_connection(0), cluster.open_connection(1)
        migration.execute(
            """CREATE SEQUENCE numbers; CREATE SEQUENCE unused_numbers;
            CREATE TYPE state AS ENUM ('new'); CREATE TYPE unused_state AS ENUM ('new');
            CREATE TABLE parcels (id int DEFAULT nextval('numbers'), s state DEFAULT 'new');
            CREATE TABLE depots (id int)"""
        )
        prefix = "unused_" if options.control else ""
        for kind, name in (("SEQUENCE", "numbers"), ("TYPE", "state")):
            reader.execute("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY")
            reader.execute("SELECT count(*) FROM parcels")
            migration.execute(f"ALTER {kind} {prefix}{name} RENAME TO renamed_{name}")
            try:
                reader.execute("TABLE depots")
            except psycopg.errors.SerializationFailure:
                failures.append(f"ALTER {kind}")
            reader.execute("ROLLBACK")
    if failures:
        raise BugFound(f"expected no error, got 40001 after {' and '.join(failures)}")


run_reproduction(reproduce_bug)
