"""After a salvage, a setval that is rolled back lets a short sequence repeat the id of a kept row.

A reload truncates the table, moves the sequence back, and fails. The rollback restores the rows and
the old position, but the position no longer counts as unknown. --control omits the setval.
"""
import argparse

import psycopg
from harness import BugFound, TriggerMissed, run_reproduction, start_cluster
from support.salvaged_sequence import salvage_without_reservation


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        invoice_id = salvage_without_reservation(cluster, "CREATE SEQUENCE ids AS smallint", 600)
        cluster.start_nodes()
        connection = cluster.open_connection()
        (kept_id,) = connection.execute("SELECT max(id) FROM invoices").fetchone()
        if kept_id != invoice_id:
            raise TriggerMissed(f"the salvage has not kept the id {invoice_id}")
        with connection.transaction(force_rollback=True):
            connection.execute("TRUNCATE invoices")
            if not options.control:
                connection.execute("SELECT setval('ids', 1, false)")
        try:
            (next_id,) = connection.execute("SELECT nextval('ids')").fetchone()
        except psycopg.errors.ObjectNotInPrerequisiteState:
            return
    if next_id <= kept_id:
        raise BugFound(f"expected 55000 or a value above the kept id {kept_id}, actual {next_id}")


run_reproduction(reproduce_bug)
