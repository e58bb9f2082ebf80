"""Salvages a disk that has a row, and lacks the reservation of that row's id."""
import os
import shutil
import signal
import time

from harness import Cluster, wait_until
from support.node_control import copy_directories, start_named_nodes

SURVIVOR = "storage-1"
LOST_NODES = [f"storage-{number}" for number in range(2, 7)]


def salvage_without_reservation(
    cluster: Cluster, definitions: str, id_count: int = 1, loses_reservation: bool = True,
    uses_old_copies: bool = False
) -> int:
    """Takes id_count values of the sequence `ids` on writer-1, and inserts the last into `invoices`
    on writer-2, which has no link to writer-1. Returns that id. Leaves the writers stopped.
    With uses_old_copies, the lost nodes start with earlier copies instead of empty disks."""
    first, second = cluster.open_connection(0), cluster.open_connection(1)
    first.execute(definitions)
    second.execute("CREATE TABLE invoices (id bigint)")
    if uses_old_copies:
        copy_directories(cluster, LOST_NODES)
    second.execute("INSERT INTO invoices VALUES (0)")
    cluster.run_cli("cluster", "fault", "partition", "writer-1", "--peers", "writer-2")
    time.sleep(3)
    pids = [node["pid"] for node in cluster.get_nodes().values()]
    if loses_reservation:
        senders = ",".join([*LOST_NODES, "writer-1"])
        cluster.run_cli("cluster", "fault", "delay", senders, "--peers", SURVIVOR, "--ms", 9000)
    (invoice_id,) = first.execute(
        f"SELECT max(nextval('ids')) FROM generate_series(1, {id_count})").fetchone()
    second.execute("INSERT INTO invoices VALUES (%s)", [invoice_id])
    time.sleep(0.05)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    cluster.kill_nodes()

    for name in LOST_NODES:
        shutil.rmtree(cluster.data_directory / name)
        if uses_old_copies:
            (cluster.data_directory.parent / name).rename(cluster.data_directory / name)
    start_named_nodes(cluster, SURVIVOR, *LOST_NODES)
    if not wait_until(lambda: not cluster.run_cli(
            "cluster", "force-restart", "--accept-data-loss", check=False).returncode, 30):
        raise RuntimeError("force-restart has not succeeded after 30 s")
    return int(invoice_id)
