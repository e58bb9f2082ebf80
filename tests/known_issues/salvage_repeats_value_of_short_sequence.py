"""SCH8, OPS8: after a salvage, nextval of a short sequence can reach the id of a kept row.

A client takes 20 ids on writer-1, and inserts the last on writer-2, which has no link to writer-1.
The survivor has only the log of writer-2. The salvage advances the sequence by 1/64 of its 640
values, which is too little. --control lets the survivor receive both logs.

Depends on timing.
"""
import argparse
import os
import shutil
import signal
import time

from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.node_control import start_named_nodes

SURVIVOR = "storage-1"
LOST_NODES = [f"storage-{number}" for number in range(2, 7)]


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        first, second = cluster.open_connection(0), cluster.open_connection(1)
        first.execute("CREATE SEQUENCE ids MAXVALUE 640 CACHE 20")
        second.execute("CREATE TABLE invoices (id bigint)")
        second.execute("INSERT INTO invoices VALUES (0)")
        cluster.run_cli("cluster", "fault", "partition", "writer-1", "--peers", "writer-2")
        time.sleep(3)
        pids = [node["pid"] for node in cluster.get_nodes().values()]
        if not options.control:
            senders = ",".join([*LOST_NODES, "writer-1"])
            cluster.run_cli("cluster", "fault", "delay", senders, "--peers", SURVIVOR, "--ms", 9000)
        (invoice_id,) = first.execute(
            "SELECT max(nextval('ids')) FROM generate_series(1, 20)").fetchone()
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
        cluster.start_nodes()
        kept_id, next_id = cluster.open_connection().execute(
            "SELECT max(id), nextval('ids') FROM invoices").fetchone()
    if next_id <= kept_id:
        raise BugFound(f"expected nextval above the kept id {kept_id}, actual {next_id}")


run_reproduction(reproduce_bug)
