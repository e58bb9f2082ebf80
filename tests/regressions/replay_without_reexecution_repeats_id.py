"""SCH9: with replay, an insert under a row lock keeps an id that a load under that lock has used.

The insert's block locks a row and takes a default id. A load locks the same row, inserts
max(id) + 1, calls setval and commits. No row that the block has read is changed, so it commits
without a re-execution, and stores the id again. --control commits the insert before the load.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

LOAD = """
    BEGIN ISOLATION LEVEL READ COMMITTED;
    SELECT id FROM mutexes FOR UPDATE;
    INSERT INTO parcels SELECT max(id) + 1, 'loaded' FROM parcels;
    SELECT setval('parcels_id_seq', max(id)) FROM parcels;
    COMMIT"""


def run_case(cluster: Cluster, lock_clause: str, is_control: bool) -> str | None:
    depot = cluster.open_connection(0, options="-c quorate.on_conflict=replay")
    loader = cluster.open_connection(1)
    loader.execute("""
        DROP TABLE IF EXISTS parcels, mutexes;
        CREATE TABLE parcels (id bigserial, origin text);
        CREATE TABLE mutexes AS SELECT 1 AS id;
        INSERT INTO parcels (origin) VALUES ('first')""")
    with contextlib.suppress(psycopg.errors.SerializationFailure):
        depot.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        depot.execute(f"SELECT id FROM mutexes {lock_clause}")
        depot.execute("INSERT INTO parcels (origin) VALUES ('depot')")
        if is_control:
            depot.execute("COMMIT")
        loader.execute(LOAD)
        depot.execute("COMMIT")
        rows = depot.execute("SELECT id, origin FROM parcels ORDER BY id, origin").fetchall()
        if len({row[0] for row in rows}) != len(rows):
            return f"{lock_clause}: expected distinct ids or 40001, got {rows}"
    return None


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        clauses = ("FOR UPDATE", "FOR SHARE")
        failures = [run_case(cluster, clause, options.control) for clause in clauses]
        if any(failures):
            raise BugFound("; ".join(filter(None, failures)))


run_reproduction(reproduce_bug)
