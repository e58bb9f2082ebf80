"""WAIT1: with an open cursor, SET CONSTRAINTS ... IMMEDIATE of a waiting session got 40001.

A block inserts a child with a deferred key, and leaves a cursor on another table open. In one case,
another waiting session locks the parent FOR UPDATE, changes nothing and commits. In the other, it
has inserted the parent and committed before the check. PostgreSQL 15 passes the check in both.

--control closes the cursor before the check.
"""
import argparse
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (1);
    CREATE TABLE parcels (depot_id int REFERENCES depots DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1), (2), (3)"""
STATEMENTS_BY_DEPOT_ID = {
    1: "BEGIN; SELECT FROM depots WHERE id = 1 FOR UPDATE",
    2: "INSERT INTO depots VALUES (2)",
}
SETTINGS = "-c quorate.on_conflict=wait"


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2) as cluster:
        rival = cluster.open_connection(1, options=SETTINGS)
        rival.execute(SCHEMA)
        session = cluster.open_connection(0, options=SETTINGS)
        for depot_id, rival_statement in STATEMENTS_BY_DEPOT_ID.items():
            for statement in ("BEGIN", f"INSERT INTO parcels VALUES ({depot_id})",
                              "DECLARE pending CURSOR FOR TABLE orders", "FETCH pending"):
                session.execute(statement)
            if options.control:
                session.execute("CLOSE pending")
            rival.execute(rival_statement)
            commit_timer = threading.Timer(0.5, rival.execute, ["COMMIT"])
            commit_timer.start()
            try:
                session.execute("SET CONSTRAINTS ALL IMMEDIATE")
            except psycopg.errors.SerializationFailure as error:
                failures.append(f"{rival_statement}: {error.diag.message_primary}")
            session.execute("ROLLBACK")
            commit_timer.join()
    if failures:
        raise BugFound(f"expected SET CONSTRAINTS to succeed, actual 40001 after {failures}")


run_reproduction(reproduce_bug)
