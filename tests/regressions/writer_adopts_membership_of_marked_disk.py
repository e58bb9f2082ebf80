"""A restarting writer adopts the membership that a marked disk derived from a changed cluster file.

The cluster has its initial membership, and the added writer has not been started yet.
--control omits create-volume.
"""
import argparse
import shutil
import signal
import subprocess
import time

from harness import BugFound, run_reproduction, start_cluster, wait_until

TIMEOUT_SECONDS = 30
RESTART_COUNT = 100
MAX_DURATION_SECONDS = 180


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
            deadline = time.monotonic() + MAX_DURATION_SECONDS
            for restart_count in range(1, RESTART_COUNT + 1):
                if time.monotonic() > deadline:
                    return
                cluster.signal_nodes(signal.SIGTERM, "writer-1")
                wait_until(lambda: not cluster.get_nodes()["writer-1"]["pid"], TIMEOUT_SECONDS)
                writer = subprocess.Popen(
                    [options.quorate, "writer", "--name", "writer-1", *file_option],
                    stderr=subprocess.DEVNULL,
                )
                try:
                    if not wait_until(
                        lambda: cluster.get_nodes()["writer-1"]["state"] == "up", TIMEOUT_SECONDS
                    ):
                        status = cluster.run_cli("cluster", "status", check=False).stdout
                        raise BugFound(
                            f"expected writer-1 to be up after restart {restart_count}:\n{status}"
                        )
                finally:
                    writer.terminate()
                    writer.wait()
        finally:
            process.kill()


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
