"""Repeating a `force-restart` that has reached one node fences the five nodes that work.

No disk is damaged. The operator declares a rollback on a working cluster. Proxies close the
connections on which the command sends its plan to all nodes but storage-1, and it exits with 1. The
other five continue, and acknowledge a commit. The repetition plans on top of the restart of
storage-1, which discards that commit, so all five fence themselves. docs/recovery.md says to start
a fenced node with an empty directory. --control lets the first command reach no node.
"""
import argparse
import contextlib
import subprocess
import time

import psycopg
from harness import BugFound, Cluster, TriggerMissed, run_reproduction, start_cluster, wait_until
from support.node_control import ROW_COUNT, create_rows, get_row_count
from support.refusing_proxy import start_proxy


def try_insert(cluster: Cluster) -> bool:
    with contextlib.suppress(psycopg.Error), cluster.open_connection() as connection:
        connection.execute("INSERT INTO scans VALUES (1)")
        return True
    return False


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--writer-threads", 1) as cluster:
        create_rows(cluster)
        cluster.open_connection().execute("CREATE TABLE scans (id int)")
        output_path = options.scratch_directory / "force-restart.log"

        def is_refusing() -> bool:
            """The command prints its warning just before it sends the plan."""
            return "WARNING" in output_path.read_text()

        # The command alone uses the proxies.
        text = (cluster.data_directory / "cluster.toml").read_text()
        nodes = cluster.get_nodes()
        for number in range(1 if options.control else 2, 7):
            address = nodes[f"storage-{number}"]["address"]
            proxy_port = options.base_port + 100 + number
            text = text.replace(address, f"127.0.0.1:{proxy_port}")
            start_proxy(proxy_port, address, is_refusing)
        cluster_file = options.scratch_directory / "cluster.toml"
        cluster_file.touch(0o600)
        cluster_file.write_text(text)
        arguments = ["cluster", "force-restart", "--accept-data-loss"]
        with open(output_path, "w") as output:
            command = [options.quorate, *arguments, "--cluster-file", cluster_file]
            subprocess.run(command, stdout=output, stderr=output)
        print(output_path.read_text())
        # The nodes suspend appends for 10 s.
        time.sleep(10)
        if not wait_until(lambda: try_insert(cluster), 20):
            raise TriggerMissed("expected a commit after the failed command")

        result = cluster.run_cli(*arguments, check=False)
        print(result.stdout)
        if not wait_until(lambda: get_row_count(cluster) == ROW_COUNT, 30):
            print(cluster.run_cli("cluster", "status", check=False).stdout)
            states = {name: node["state"] for name, node in cluster.get_nodes().items()}
            raise BugFound(f"expected a restart, or a refusal without a change, got {states}")
        if not cluster.open_connection().execute("TABLE scans").fetchall():
            raise BugFound("expected the acknowledged insert, got no row")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
