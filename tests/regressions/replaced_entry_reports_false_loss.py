"""The dependency of an unchosen, replaced entry keeps a salvaged cluster from restarting.

Of nine nodes, storage-7 alone receives an entry of log 1, which depends on recent entries of log 0.
It stops, and a marker of a later epoch replaces that entry. A salvage from storage-8 and an earlier
copy of storage-4 then discards those entries of log 0. storage-7 holds nothing that counts as
discarded, so it must rejoin at the next full restart. Instead, the replicas of log 0 report lost
commits. --control omits the transaction of the unchosen entry.
"""
import argparse
import contextlib
import os
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

import psycopg
from harness import BugFound, TriggerMissed, run_reproduction, start_cluster, wait_until

STORAGE_NODES = [f"storage-{number}" for number in range(1, 10)]
WRITERS = ["writer-1", "writer-2", "writer-3"]


def try_commit(connection: psycopg.Connection) -> None:
    with contextlib.suppress(psycopg.Error):
        connection.execute("COMMIT")


def get_file_sizes(directory: Path) -> dict[str, int]:
    return {path.name: path.stat().st_size for path in directory.iterdir()}


def reproduce_bug(options: argparse.Namespace) -> None:
    arguments = ["--writers", 3, "--storage-nodes", 9, "--segments", 3, "--writer-threads", 1]
    with start_cluster(options, *arguments) as cluster, contextlib.ExitStack() as stack:
        directory, nodes = cluster.data_directory, cluster.get_nodes()
        commands = {name: Path(f"/proc/{node['pid']}/cmdline").read_text().split("\0")[:-1]
                    for name, node in nodes.items()}

        processes: list[subprocess.Popen] = []

        def start_nodes(names: list[str]) -> None:
            for name in names:
                log_file = stack.enter_context(open(directory / f"logs/{name}.log", "a"))
                process = subprocess.Popen(commands[name], stdout=log_file, stderr=log_file)
                processes.append(process)
                stack.callback(process.wait)
                stack.callback(process.kill)

        def is_writer_up() -> bool:
            return cluster.get_nodes()["writer-1"]["state"] == "up"

        def get_metric(node_name: str, metric_name: str) -> int:
            return cluster.get_nodes()[node_name]["metrics"][metric_name]

        first, second, third = (cluster.open_connection(index) for index in range(3))
        first.execute("CREATE TABLE invoices (id int); INSERT INTO invoices VALUES (0)")
        # Its page is in segment 2, on storage-4 to storage-9.
        third.execute("CREATE TABLE payments (note text); INSERT INTO payments VALUES ('a')")
        second.execute("UPDATE payments SET note = 'b'")
        time.sleep(4)
        # The copy of storage-4 will be the only replica of segment 0. The logs lose the entries
        # that every node has checkpointed, so a salvage from an older copy is rightly refused.
        applied_count = get_metric("storage-4", "applied_entries")
        if not wait_until(
                lambda: get_metric("storage-4", "checkpointed_entries") >= applied_count, 15):
            raise RuntimeError("storage-4 has not written a checkpoint within 15 s")
        os.kill(nodes["storage-4"]["pid"], signal.SIGSTOP)
        time.sleep(0.05)
        shutil.copytree(directory / "storage-4", options.scratch_directory / "storage-4")
        os.kill(nodes["storage-4"]["pid"], signal.SIGCONT)
        time.sleep(0.3)
        old_page_file_sizes = get_file_sizes(directory / "storage-7/pages")
        for number in range(20):
            first.execute(f"INSERT INTO invoices VALUES ({number})")
        second.execute("BEGIN; UPDATE payments SET note = 'UNCHOSEN'")
        cluster.run_cli("cluster", "fault", "partition", "writer-2,storage-7", "--peers",
                        "storage-1,storage-2,storage-3,storage-8,storage-9,writer-1,writer-3")
        if not options.control:
            threading.Thread(target=try_commit, args=(second,), daemon=True).start()
        time.sleep(0.05)
        for name in ("storage-7", "writer-2"):
            os.kill(nodes[name]["pid"], signal.SIGKILL)
        time.sleep(3)
        cluster.kill_nodes()
        holders = {path.parts[-3] for path in directory.glob("storage-*/wal/wal-*")
                   if b"UNCHOSEN" in path.read_bytes()}
        if holders != (set() if options.control else {"storage-7"}):
            raise TriggerMissed(f"expected the entry only on storage-7, got {holders}")
        has_checkpoint = get_file_sizes(directory / "storage-7/pages") != old_page_file_sizes
        for name in set(STORAGE_NODES) - {"storage-7", "storage-8"}:
            shutil.rmtree(directory / name)
        shutil.move(options.scratch_directory / "storage-4", directory / "storage-4")

        start_nodes([name for name in STORAGE_NODES if name != "storage-7"] + WRITERS)
        time.sleep(3)
        cluster.run_cli("cluster", "force-restart", "--accept-data-loss", "--without", "storage-7")
        if not wait_until(is_writer_up, 15):
            raise RuntimeError("writer-1 is not up 15 s after force-restart")
        cluster.open_connection().execute("INSERT INTO invoices VALUES (100)")
        # A power loss: no storage node closes the epoch of a writer that stops first.
        for process in processes:
            process.kill()
        stack.close()

        start_nodes(STORAGE_NODES[3:7])
        time.sleep(2)
        start_nodes(STORAGE_NODES[:3] + STORAGE_NODES[7:] + WRITERS)
        has_restarted = wait_until(is_writer_up, 15)
        status = cluster.run_cli("cluster", "status", check=False).stdout
        if not has_restarted and "commits are lost" in status:
            raise BugFound("expected a restart of the salvaged cluster, got 'commits are lost'")
        # Checkpoints come at random times. With one, storage-7 does hold discarded entries.
        if not has_restarted and has_checkpoint and "fenced: the disk holds later" in status:
            raise TriggerMissed("storage-7 has checkpointed the discarded entries of log 0")
        if not has_restarted:
            raise RuntimeError(f"the cluster did not restart, for another reason: {status}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
