"""A survivor adopts its retirement from a stale peer, and is then released without evidence.

storage-1 dies before any move, and storage-7 replaces it. storage-2 dies while storage-1 is
retired (M8). storage-4 to storage-9 later lose their disks, and `cluster start` runs. Only
storage-1 has every segment, and the salvage from it must return its rows. --control kills
storage-2 after the move instead.
"""
import argparse
import contextlib
import os
import shutil
import signal
import subprocess
import time

from harness import run_reproduction, start_cluster, wait_until
from support.node_control import (
    check_salvage, create_rows, get_adopted_version, get_status, kill_named_nodes)


def reproduce_bug(options: argparse.Namespace) -> None:
    arguments = ["--writers", 1, "--storage-nodes", 9, "--replace-after-s", 3]
    with start_cluster(options, *arguments) as cluster:
        cluster.run_cli("cluster", "drain", "storage-7")
        create_rows(cluster)
        # The logs are truncated after a checkpoint.
        time.sleep(12)
        peer_pid = cluster.get_nodes()["storage-2"]["pid"]
        kill_named_nodes(cluster, "storage-1")
        time.sleep(4)
        cluster.run_cli("cluster", "drain", "storage-7", "--cancel")
        # One version each cancels the drain, starts the move and promotes storage-7.
        promotion = get_adopted_version(cluster, "storage-1") + 3
        if not wait_until(lambda: get_adopted_version(cluster, "storage-2") >= promotion, 60):
            raise RuntimeError("storage-7 is not promoted after 60 s")
        time.sleep(8 if options.control else 0.3)
        os.kill(peer_pid, signal.SIGKILL)
        time.sleep(10)
        # The replacement of storage-2 ends 7 to 10 s after its death.
        if not wait_until(lambda: not get_status(cluster)["moves"], 30):
            raise RuntimeError("the moves have not ended after 40 s")
        cluster.run_cli("cluster", "stop")
        names = [f"storage-{number}" for number in range(1, 10)]
        print("versions before:", [get_adopted_version(cluster, name) for name in names])
        for name in names[3:]:
            shutil.rmtree(cluster.data_directory / name)
        with contextlib.suppress(subprocess.TimeoutExpired):
            cluster.run_cli("cluster", "start", check=False, timeout=8)
        time.sleep(6)
        print("versions after:", [get_adopted_version(cluster, name) for name in names])
        check_salvage(cluster)


run_reproduction(reproduce_bug)
