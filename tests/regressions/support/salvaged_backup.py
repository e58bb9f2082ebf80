"""Restores the backup of a salvage that has kept a row and lost the reservation of its id."""
import argparse
import os
import shutil
import signal
import time
from collections.abc import Callable

from harness import BugFound, Cluster, TriggerMissed, start_cluster, wait_until
from support.node_control import start_named_nodes

SURVIVOR = "storage-1"
LOST_NODES = [f"storage-{number}" for number in range(2, 7)]


def check_restored_sequence(
    options: argparse.Namespace, prepare_backup: Callable[[Cluster], object]
) -> None:
    """Calls prepare_backup between the salvage, which starts no writer, and the backup."""
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        first, second = cluster.open_connection(0), cluster.open_connection(1)
        first.execute("CREATE SEQUENCE ids")
        second.execute("CREATE TABLE invoices (id bigint)")
        second.execute("INSERT INTO invoices VALUES (0)")
        cluster.run_cli("cluster", "fault", "partition", "writer-1", "--peers", "writer-2")
        time.sleep(3)
        pids = [node["pid"] for node in cluster.get_nodes().values()]
        senders = ",".join([*LOST_NODES, "writer-1"])
        cluster.run_cli("cluster", "fault", "delay", senders, "--peers", SURVIVOR, "--ms", 9000)
        (invoice_id,) = first.execute("SELECT nextval('ids')").fetchone()
        second.execute("INSERT INTO invoices VALUES (%s)", [invoice_id])
        time.sleep(0.05)
        for pid in pids:
            os.kill(pid, signal.SIGKILL)
        cluster.kill_nodes()

        for name in LOST_NODES:
            shutil.rmtree(cluster.data_directory / name)
        start_named_nodes(cluster, SURVIVOR, *LOST_NODES)
        if not wait_until(lambda: not cluster.run_cli(
                "cluster", "force-restart", "--accept-data-loss", check=False).returncode, 30):
            raise RuntimeError("force-restart has not succeeded after 30 s")
        prepare_backup(cluster)
        repository = options.scratch_directory / "repository"
        cluster.run_cli("backup", "--repository", repository)

    restored = Cluster(options.quorate, options.scratch_directory / "restored", options.base_port)
    try:
        restored.run_cli(
            "restore", "--repository", repository, "--base-port", options.base_port, "--writers", 1)
        restored.load_dsns()
        kept_id, next_id = restored.open_connection().execute(
            "SELECT max(id), nextval('ids') FROM invoices").fetchone()
    finally:
        restored.kill_nodes()
    if kept_id != invoice_id:
        raise TriggerMissed(f"the salvage has not kept the id {invoice_id}")
    if next_id <= kept_id:
        raise BugFound(f"expected nextval above the kept id {kept_id}, actual {next_id}")
