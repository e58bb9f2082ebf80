"""WAIT1, WAIT12: a transaction gets 40001 because a waiting session updates a row of its cursor.

All sessions have quorate.on_conflict = wait. A block writes, and then iterates over a plain cursor
that searches an index, with one statement for each fetched row. A second session updates a row that
the cursor has returned, and commits. PostgreSQL commits both; here the block's COMMIT gets 40001.

Trigger: any statement between two fetches. --control fetches all rows before the first one.
"""
import argparse

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE parcels (id int PRIMARY KEY, depot_id int, scan_count int DEFAULT 0);
CREATE INDEX ON parcels (depot_id);
INSERT INTO parcels SELECT n, n / 10 FROM generate_series(1, 5000) n;
CREATE TABLE invoice_lines (parcel_id int PRIMARY KEY)"""


def iterate_cursor(cluster: Cluster, statement: str, is_control: bool) -> None:
    worker, rival = (cluster.open_connection(index, options="-c quorate.on_conflict=wait")
                     for index in (0, 1))
    fetch_statement = f"FETCH {'ALL' if is_control else 2} FROM depot_parcels"
    worker.execute("DELETE FROM invoice_lines")
    try:
        worker.execute("BEGIN")
        worker.execute("INSERT INTO invoice_lines VALUES (0)")
        worker.execute("DECLARE depot_parcels CURSOR FOR SELECT * FROM parcels WHERE depot_id = 1")
        while rows := worker.execute(fetch_statement).fetchall():
            for row in rows:
                worker.execute(statement, [row[0]])
        rival.execute("UPDATE parcels SET scan_count = scan_count + 1 WHERE id = 18")
        worker.execute("COMMIT")
    except psycopg.errors.SerializationFailure as error:
        message = error.diag.message_primary
        raise BugFound(f"{statement}: expected both commits, got 40001: {message}") from None


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        cluster.open_connection().execute(SCHEMA)
        for statement in ("INSERT INTO invoice_lines VALUES (%s)", "SELECT %s"):
            iterate_cursor(cluster, statement, options.control)


run_reproduction(reproduce_bug)
