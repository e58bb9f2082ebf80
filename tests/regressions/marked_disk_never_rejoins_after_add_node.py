"""A replaced disk that create-volume has marked never rejoins if the cluster file lists a new node.

The cluster has its initial membership, and the added writer has not been started yet.
--control omits create-volume.
"""
import argparse
import shutil
import signal
import subprocess

from harness import BugFound, run_reproduction, start_cluster, wait_until

TIMEOUT_SECONDS = 30


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        cluster.open_connection().execute("CREATE TABLE parcels AS SELECT 1 AS id")
        file_option = ["--cluster-file", cluster.data_directory / "cluster.toml"]
        add_command = [options.quorate, "cluster", "add-node", "writer", "--host", "127.0.0.1"]
        subprocess.run([*add_command, *file_option], check=True)

        cluster.signal_nodes(signal.SIGKILL, "storage-1")
        wait_until(lambda: not cluster.get_nodes()["storage-1"]["pid"], TIMEOUT_SECONDS)
        directory_option = ["--data-dir", cluster.data_directory / "storage-1"]
        shutil.rmtree(directory_option[1])
        if not options.control:
            subprocess.run([options.quorate, "create-volume", *directory_option], check=True)
        process = subprocess.Popen(
            [options.quorate, "storage", "--name", "storage-1", *file_option, *directory_option],
            stderr=subprocess.DEVNULL,
        )
        try:
            if wait_until(
                lambda: cluster.get_nodes()["storage-1"]["state"] == "up", TIMEOUT_SECONDS
            ):
                return
            status = cluster.run_cli("cluster", "status", check=False).stdout
            raise BugFound(f"expected storage-1 to be up in {TIMEOUT_SECONDS} s, got:\n{status}")
        finally:
            process.kill()


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
