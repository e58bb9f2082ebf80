"""SCH8, OPS8: a logical backup omitted that a salvage had left the position of a sequence unknown.

In the salvaged cluster, nextval of the short sequence fails until a setval. A logical backup from
before that setval had only the counter, so the restored sequence reached the id of a kept row.
--control calls setval before the backup.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster
from support.repository import restore_cluster
from support.salvaged_sequence import salvage_without_reservation


def reproduce_bug(options: argparse.Namespace) -> None:
    backup_file = options.scratch_directory / "salvaged.backup"
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        invoice_id = salvage_without_reservation(
            cluster, "CREATE SEQUENCE ids MAXVALUE 640 CACHE 20", id_count=20)
        cluster.start_nodes()
        if options.control:
            cluster.open_connection().execute("SELECT setval('ids', %s)", [invoice_id])
        cluster.run_cli("backup", "--output", backup_file)
    with restore_cluster(options, "--input", backup_file) as (restored, _):
        connection = restored.open_connection()
        try:
            (next_id,) = connection.execute("SELECT nextval('ids')").fetchone()
        except psycopg.errors.SequenceGeneratorLimitExceeded:
            if options.control:
                raise
            connection.execute("SELECT setval('ids', %s)", [invoice_id])
            (next_id,) = connection.execute("SELECT nextval('ids')").fetchone()
    if next_id <= invoice_id:
        raise BugFound(f"expected nextval above the id {invoice_id}, actual {next_id}")


run_reproduction(reproduce_bug)
