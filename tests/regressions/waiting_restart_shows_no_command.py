"""`cluster status` does not give the command that ends the wait of a full restart.

Every node stops, and storage-2 and storage-5 do not return. The printed command must end the wait
when a shell runs it. --control restarts every node, after which no command may be shown.
"""
import argparse
import shlex
import subprocess

from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until
from support.node_control import (
    ROW_COUNT, create_rows, get_row_count, get_status, start_named_nodes)


def wait_for_last_status_line(cluster: Cluster, *awaited_names: str) -> str:
    def reports_wait() -> bool:
        metrics = cluster.get_nodes()["storage-1"]["metrics"]
        return metrics.get("restart_awaited_nodes") == len(awaited_names)

    if not wait_until(reports_wait, 30):
        raise BugFound(f"expected restart_awaited_nodes {len(awaited_names)} within 30 s")
    output = cluster.run_cli("cluster", "status").stdout
    expected_text = f"A restart waits for {', '.join(awaited_names)},"
    if "NOT SERVING" not in output or expected_text not in output:
        raise BugFound(f"expected a wait for {awaited_names}, got {output!r}")
    return output.splitlines()[-1].strip()


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, name="depot's cluster") as cluster:
        create_rows(cluster)
        cluster.run_cli("cluster", "stop")
        if options.control:
            cluster.start_nodes()
        else:
            start_named_nodes(cluster, "writer-1", "storage-1", "storage-3", "storage-4")
            line = wait_for_last_status_line(cluster, "storage-2", "storage-5", "storage-6")
            if "--accept-data-loss" in line:
                raise BugFound(f"expected no command with three replicas, got {line!r}")
            start_named_nodes(cluster, "storage-6")
            command = wait_for_last_status_line(cluster, "storage-2", "storage-5")
            if command != get_status(cluster)["force_restart_command"]:
                raise BugFound(f"expected {command!r} as force_restart_command")
            wait_until(lambda: len(get_status(cluster)["restart_waits_for"]) == 2, 30)
            command = shlex.quote(options.quorate) + command.removeprefix("quorate")
            subprocess.run(command, shell=True, check=True)
        if not wait_until(lambda: get_row_count(cluster) == ROW_COUNT, 60):
            raise BugFound(f"expected {ROW_COUNT} rows, got {get_row_count(cluster)!r}")
        if command := get_status(cluster).get("force_restart_command"):
            raise BugFound(f"expected no command for a working cluster, got {command!r}")


run_reproduction(reproduce_bug)
