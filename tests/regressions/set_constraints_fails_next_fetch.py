"""RD11: with waiting, SET CONSTRAINTS makes the next fetch of an open cursor fail with 0A000.

A block has inserted a row with a deferred foreign key, and then opens a locking cursor that calls
nextval. No write or savepoint follows. PostgreSQL 15 returns the next row.

Trigger: SET CONSTRAINTS between two fetches. --control omits it.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (1), (2), (3);
CREATE TABLE parcels (depot_id int REFERENCES depots DEFERRABLE INITIALLY DEFERRED);
CREATE SEQUENCE labels"""
DECLARE = "DECLARE pending CURSOR FOR SELECT nextval('labels') FROM depots FOR UPDATE"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--segments", 2) as cluster:
        session = cluster.open_connection(0, options="-c quorate.on_conflict=wait")
        for statement in (SCHEMA, "BEGIN", "INSERT INTO parcels VALUES (1)", DECLARE,
                          "FETCH pending"):
            session.execute(statement)
        if not options.control:
            session.execute("SET CONSTRAINTS ALL IMMEDIATE")
        try:
            session.execute("FETCH pending")
        except psycopg.errors.FeatureNotSupported as error:
            raise BugFound(f"expected a row, got 0A000: {error.diag.message_primary}") from None


run_reproduction(reproduce_bug)
