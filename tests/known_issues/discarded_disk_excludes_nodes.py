"""A disk of a discarded history excludes the nodes that only that history has removed.

storage-1 is replaced and removed. Every directory and the cluster file then go back to an earlier
copy. storage-2 starts with its discarded directory, and storage-1 stops taking part. --control
starts storage-2 with its own directory.
"""
import argparse
import shutil
import signal
import subprocess

from harness import BugFound, run_reproduction, start_cluster, wait_until


def reproduce_bug(options: argparse.Namespace) -> None:
    copy_directory = options.scratch_directory / "copy"
    discarded_directory = options.scratch_directory / "discarded"
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.run_cli("cluster", "stop")
        shutil.copytree(cluster.data_directory, copy_directory)
        cluster.start_nodes()
        cluster.run_cli("cluster", "add-node", "storage", "--zone", "a")
        wait_until(lambda: cluster.get_nodes()["storage-7"].get("replicas", 0) > 0, 60)
        cluster.run_cli("cluster", "remove-node", "storage-1")
        cluster.run_cli("cluster", "stop")
        cluster.data_directory.rename(discarded_directory)
        copy_directory.rename(cluster.data_directory)

        cluster.start_nodes()
        cluster.signal_nodes(signal.SIGKILL, "storage-2")
        wait_until(lambda: not cluster.get_nodes()["storage-2"]["pid"], 30)
        directory = cluster.data_directory if options.control else discarded_directory
        command = [options.quorate, "storage", "--name", "storage-2"]
        command += ["--cluster-file", cluster.data_directory / "cluster.toml"]
        command += ["--data-dir", directory / "storage-2"]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            try:
                if wait_until(lambda: "was removed" in str(cluster.get_nodes()["storage-1"]), 20):
                    raise BugFound("expected storage-1 to be up, but it reports its removal")
            finally:
                process.kill()


run_reproduction(reproduce_bug)
