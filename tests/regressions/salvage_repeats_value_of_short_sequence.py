"""SCH8, OPS8: after a salvage, nextval of a short sequence reached the id of a kept row.

A client takes 20 ids on writer-1, and inserts the last on writer-2. The survivor has only the log
of writer-2. An advance by 1/64 of the 640 values is too little, so nextval must fail until a setval
or a RESTART. --control lets the survivor receive both logs.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster
from support.salvaged_sequence import salvage_without_reservation

DEFINITIONS = """
    CREATE SEQUENCE ids MAXVALUE 640 CACHE 20;
    CREATE SEQUENCE debits INCREMENT -1 MINVALUE -10;
    CREATE SEQUENCE blocks AS integer CACHE 1000000;
    CREATE SEQUENCE shifts MAXVALUE 3 CYCLE;
    CREATE TABLE docks (id smallserial);
    CREATE TABLE orders (id serial)"""


def check_refusal(connection: psycopg.Connection, sql: str) -> None:
    try:
        row = connection.execute(sql).fetchone()
    except psycopg.errors.ObjectNotInPrerequisiteState as error:
        if "setval" in (error.diag.message_hint or ""):
            return
        raise
    raise BugFound(f"expected 55000 from {sql!r}, actual {row}")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        invoice_id = salvage_without_reservation(
            cluster, DEFINITIONS, id_count=20, loses_reservation=not options.control)
        cluster.start_nodes()
        first, second = cluster.open_connection(0), cluster.open_connection(1)
        for connection in (first, second):
            for name in ("ids", "debits", "blocks"):
                check_refusal(connection, f"SELECT nextval('{name}')")
            check_refusal(connection, "INSERT INTO docks DEFAULT VALUES RETURNING id")
        positions = first.execute("SELECT ids.last_value, debits.last_value FROM ids, debits")
        if (last_values := positions.fetchone()) != (640, -10):
            raise BugFound(f"expected last_value 640 and -10, actual {last_values}")
        first.execute("SELECT setval('ids', %s)", [invoice_id])
        first.execute("SELECT setval('docks_id_seq', 1, false)")
        first.execute("ALTER SEQUENCE debits RESTART WITH -5")
        second.execute("INSERT INTO docks DEFAULT VALUES; INSERT INTO orders DEFAULT VALUES")
        actual = cluster.open_connection(1).execute(
            "SELECT nextval('ids'), nextval('debits'), nextval('shifts'), docks.id, orders.id"
            " FROM docks, orders").fetchone()
        check_refusal(second, "SELECT nextval('blocks')")
    if actual != (expected := (invoice_id + 1, -5, 1, 1, 2**25 + 1)):
        raise BugFound(f"expected the next values {expected}, actual {actual}")


run_reproduction(reproduce_bug)
