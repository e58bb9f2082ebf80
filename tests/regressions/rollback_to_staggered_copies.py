"""A rollback to disk copies that were taken at different times violates a foreign key.

Of nine nodes, storage-1 to storage-6 hold log 0 and are copied first. Writer 1 then inserts an
invoice, and writer 2 a payment for it. Then storage-7 to storage-9 are copied. After the rollback,
log 1 has an entry whose dependency in log 0 is missing, and a new marker takes that index if
log 0 restarts before the last three nodes run. The cluster must report the loss instead, and be
consistent after a forced restart. --control copies all nodes after the commits.
"""
import argparse
import shutil
import subprocess
import time
from pathlib import Path

from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until
from support.node_control import copy_directories

EARLY_NODES = [f"storage-{number}" for number in range(1, 7)]
LATE_NODES = [f"storage-{number}" for number in range(7, 10)]


def is_writer_up(cluster: Cluster) -> bool:
    return cluster.get_nodes()["writer-1"]["state"] == "up"


def reports_loss(cluster: Cluster) -> bool:
    return any("commits are lost" in node["detail"] for node in cluster.get_nodes().values())


def reproduce_bug(options: argparse.Namespace) -> None:
    arguments = ["--writers", 2, "--storage-nodes", 9, "--segments", 3, "--writer-threads", 1]
    with start_cluster(options, *arguments) as cluster:
        first, second = cluster.open_connection(0), cluster.open_connection(1)
        first.execute(
            "CREATE TABLE invoices (id int PRIMARY KEY);"
            "CREATE TABLE payments (invoice_id int REFERENCES invoices);"
            "INSERT INTO invoices VALUES (0); INSERT INTO payments VALUES (0)"
        )
        time.sleep(7)
        if not options.control:
            copy_directories(cluster, EARLY_NODES)
        first.execute("INSERT INTO invoices VALUES (1)")
        second.execute("INSERT INTO payments VALUES (1)")
        time.sleep(0.05)
        copy_directories(cluster, LATE_NODES + (EARLY_NODES if options.control else []))
        commands = {
            name: Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1]
            for name, node in cluster.get_nodes().items()
        }
        cluster.kill_nodes()
        for name in EARLY_NODES + LATE_NODES:
            shutil.rmtree(cluster.data_directory / name)
            shutil.move(options.scratch_directory / name, cluster.data_directory / name)

        processes = []
        try:
            for name in EARLY_NODES + LATE_NODES + ["writer-1", "writer-2"]:
                if name == LATE_NODES[0]:
                    time.sleep(3)
                processes.append(subprocess.Popen(
                    commands[name], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
                ))
            if not wait_until(lambda: is_writer_up(cluster) or reports_loss(cluster), 60):
                raise BugFound("expected a start or a reported loss within 60 s")
            if not wait_until(lambda: is_writer_up(cluster), 3):
                cluster.run_cli("cluster", "force-restart", "--accept-data-loss")
                wait_until(lambda: is_writer_up(cluster), 60)
            with cluster.open_connection() as connection:
                invoices = connection.execute("TABLE invoices").fetchall()
                payments = connection.execute("TABLE payments").fetchall()
        finally:
            for process in processes:
                process.kill()
                process.wait()
        if not set(payments) <= set(invoices):
            raise BugFound(
                f"expected no payment without its invoice, got invoices"
                f" {invoices} and payments {payments}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
