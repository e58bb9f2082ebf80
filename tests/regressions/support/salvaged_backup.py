"""Restores the backup of a salvage that has kept a row and lost the reservation of its id."""
import argparse
import shutil
from collections.abc import Callable

from harness import BugFound, Cluster, TriggerMissed, start_cluster, wait_until
from support.node_control import kill_named_nodes
from support.repository import restore_cluster
from support.salvaged_sequence import salvage_without_reservation

SKIPPED_VALUE_COUNT = 2**25


def check_restored_sequence(
    options: argparse.Namespace, prepare_backup: Callable[[Cluster], object]
) -> None:
    """Calls prepare_backup between the salvage, which starts no writer, and the backups."""
    repository = options.scratch_directory / "repository"
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        invoice_id = salvage_without_reservation(cluster, "CREATE SEQUENCE ids")
        prepare_backup(cluster)
        # The second backup is incremental.
        for _ in range(2):
            cluster.run_cli("backup", "--repository", repository)

    second_repository = options.scratch_directory / "second_repository"
    with restore_cluster(options, "--repository", repository) as (restored, _):
        kept_id, next_id = restored.open_connection().execute(
            "SELECT max(id), nextval('ids') FROM invoices").fetchone()
        # A repaired replica must receive the marker of the salvage too.
        kill_named_nodes(restored, "storage-1")
        shutil.rmtree(restored.data_directory / "storage-1")
        restored.start_nodes()
        wait_until(lambda: restored.get_nodes()["storage-1"]["state"] == "up", 60)
        restored.run_cli("cluster", "verify", "--tables")
        restored.run_cli("backup", "--repository", second_repository)
    with restore_cluster(options, "--repository", second_repository) as (restored, _):
        (last_id,) = restored.open_connection().execute("SELECT nextval('ids')").fetchone()
    if not next_id < last_id < 2 * SKIPPED_VALUE_COUNT:
        raise BugFound(f"expected one advance of the sequence, actual {next_id} and {last_id}")
    if kept_id != invoice_id:
        raise TriggerMissed(f"the salvage has not kept the id {invoice_id}")
    if next_id <= kept_id:
        raise BugFound(f"expected nextval above the kept id {kept_id}, actual {next_id}")
