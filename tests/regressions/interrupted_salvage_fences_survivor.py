"""One refused connection of `force-restart` fences a survivor, and no repetition can use it.

Nine nodes are salvaged from storage-1 and storage-7. storage-1 has stopped earlier, so the plan
erases entries of storage-7. A proxy closes the one connection on which the command sends that plan
to storage-7, and the command exits with 1. The other nodes have adopted the restart, and storage-7
learns it from them and fences itself. Every repetition then fails with "storage-7 is fenced", also
after a restart of all nodes, although only storage-7 has the pages of some segments.
--control forwards that connection too.
"""
import argparse
import shutil
import subprocess
import time

from harness import BugFound, TriggerMissed, run_reproduction, start_cluster, wait_until
from support.node_control import (
    ROW_COUNT, create_rows, get_row_count, kill_named_nodes, start_named_nodes
)
from support.refusing_proxy import start_proxy

STORAGE_NODES = [f"storage-{number}" for number in range(1, 10)]
SURVIVORS = ("storage-1", "storage-7")


def reproduce_bug(options: argparse.Namespace) -> None:
    arguments = ["--writers", 1, "--storage-nodes", 9, "--writer-threads", 1]
    with start_cluster(options, *arguments) as cluster:
        create_rows(cluster)
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE scans (id int)")
        time.sleep(1)
        kill_named_nodes(cluster, SURVIVORS[0])
        for number in range(100):
            connection.execute(f"INSERT INTO scans VALUES ({number})")
        time.sleep(5)
        kill_named_nodes(cluster, "writer-1", *STORAGE_NODES)
        for name in set(STORAGE_NODES).difference(SURVIVORS):
            shutil.rmtree(cluster.data_directory / name)
        start_named_nodes(cluster, *STORAGE_NODES)
        time.sleep(3)

        # The command alone reaches storage-7 through the proxy.
        address = cluster.get_nodes()[SURVIVORS[1]]["address"]
        proxy_port = options.base_port + 201
        cluster_file = options.scratch_directory / "cluster.toml"
        cluster_file.touch(0o600)
        text = (cluster.data_directory / "cluster.toml").read_text()
        cluster_file.write_text(text.replace(address, f"127.0.0.1:{proxy_port}"))
        output_path = options.scratch_directory / "force-restart.log"

        def is_refusing() -> bool:
            """The command prints its warning just before it sends the plan."""
            return not options.control and "WARNING" in output_path.read_text()

        start_proxy(proxy_port, address, is_refusing)
        command = [options.quorate, "cluster", "force-restart", "--accept-data-loss"]
        with open(output_path, "w") as output:
            exit_code = subprocess.run(
                [*command, "--cluster-file", cluster_file], stdout=output, stderr=output
            ).returncode
        print(output_path.read_text())
        if "ERASED" not in output_path.read_text():
            raise TriggerMissed("expected a plan that erases entries")

        messages = []
        for restarts_nodes in (False, True):
            if exit_code == 0:
                break
            if restarts_nodes:
                kill_named_nodes(cluster, *STORAGE_NODES)
                start_named_nodes(cluster, *STORAGE_NODES)
            time.sleep(3)
            result = cluster.run_cli(*command[1:], check=False)
            exit_code = result.returncode
            messages.append(result.stdout.splitlines()[-1])
        start_named_nodes(cluster, "writer-1")
        if not wait_until(lambda: get_row_count(cluster) == ROW_COUNT, 30):
            print(cluster.run_cli("cluster", "status", check=False).stdout)
            raise BugFound(
                f"expected {ROW_COUNT} rows, got {get_row_count(cluster)!r}; "
                f"the repetitions of force-restart gave {messages}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
