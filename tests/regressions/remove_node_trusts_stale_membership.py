"""`remove-node` skips the drain, and deletes the directory, if only a stale node is running.

storage-1 is down while storage-7 is added and takes over replicas. Later only storage-1 runs.
--control keeps storage-1 running while storage-7 is added.
"""
import argparse
import signal
import subprocess

from harness import BugFound, run_reproduction, start_cluster, wait_until


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--writer-threads", 1,
                       "--replace-after-s", 3) as cluster:
        stale_pid = cluster.get_nodes()["storage-1"]["pid"]
        with open(f"/proc/{stale_pid}/cmdline") as command_file:
            node_command = command_file.read().split("\0")[:-1]
        if not options.control:
            cluster.signal_nodes(signal.SIGKILL, "storage-1")
        cluster.run_cli("cluster", "add-node", "storage", "--zone", "a")
        if not wait_until(lambda: cluster.get_nodes()["storage-7"]["replicas"] >= 10, 40):
            raise RuntimeError("storage-7 has fewer than 10 replicas after 40 s")
        nodes = cluster.get_nodes()
        cluster.kill_nodes()
        process = subprocess.Popen(node_command, executable=options.quorate,
                                   stderr=subprocess.DEVNULL)
        try:
            if not wait_until(lambda: cluster.get_nodes()["storage-1"]["state"] != "down", 20):
                raise RuntimeError("storage-1 does not answer after 20 s")
            result = cluster.run_cli("cluster", "remove-node", "storage-7", check=False)
        finally:
            process.kill()
        if result.returncode == 0:
            raise BugFound(f"expected a refusal, got {result.stdout.strip()!r}; storage-7 had "
                           f"{nodes['storage-7']['replicas']} replicas; its directory exists: "
                           f"{(cluster.data_directory / 'storage-7').exists()}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
