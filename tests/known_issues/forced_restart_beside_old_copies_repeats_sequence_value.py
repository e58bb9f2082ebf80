"""SCH8: after a restart with one current disk and five old copies, nextval repeats a kept id.

The six disks restart by themselves, and the copies catch up. The forced restart then finds six
intact replicas, so it is no salvage, and no sequence advances. --control uses empty disks.

Depends on timing.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster
from support.salvaged_sequence import salvage_without_reservation


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        salvage_without_reservation(
            cluster, "CREATE SEQUENCE ids", uses_old_copies=not options.control)
        cluster.start_nodes()
        kept_id, next_id = cluster.open_connection().execute(
            "SELECT max(id), nextval('ids') FROM invoices").fetchone()
    if next_id <= kept_id:
        raise BugFound(f"expected nextval above the kept id {kept_id}, actual {next_id}")


run_reproduction(reproduce_bug)
