"""Three disks from before a forced restart block a full restart, although three are current.

--control empties those three disks instead.
"""
import argparse
import contextlib
import shutil
import subprocess

from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until

ROLLED_BACK_NODES = ["storage-1", "storage-2", "storage-3"]
TIMEOUT_SECONDS = 15


def are_all_nodes_up(cluster: Cluster) -> bool:
    return all(node["state"] == "up" for node in cluster.get_nodes().values())


def force_restart(cluster: Cluster) -> None:
    """Forces the restart of the stopped cluster without storage-6, which then rejoins."""
    identity_file = cluster.data_directory / "storage-6" / "identity"
    identity = identity_file.read_bytes()
    identity_file.write_text("an invalid identity prevents the start")
    cluster.run_cli("cluster", "start", check=False)
    arguments = ["cluster", "force-restart", "--without", "storage-6", "--accept-data-loss"]
    if not wait_until(lambda: cluster.run_cli(*arguments, check=False).returncode == 0, 60):
        cluster.run_cli(*arguments)
    identity_file.write_bytes(identity)
    cluster.start_nodes()
    if not wait_until(lambda: are_all_nodes_up(cluster), 60):
        raise RuntimeError("not every node is up 60 s after the forced restart")


def reproduce_bug(options: argparse.Namespace) -> None:
    image_directory = options.scratch_directory / "image"
    with start_cluster(options, "--writers", 1, "--writer-threads", 1) as cluster:
        cluster.open_connection().execute("CREATE TABLE parcels AS SELECT 1 AS id")
        cluster.run_cli("cluster", "stop")
        shutil.copytree(cluster.data_directory, image_directory)
        force_restart(cluster)
        cluster.run_cli("cluster", "stop")
        for name in ROLLED_BACK_NODES:
            shutil.rmtree(cluster.data_directory / name)
            if not options.control:
                (image_directory / name).rename(cluster.data_directory / name)
        with contextlib.suppress(subprocess.TimeoutExpired):
            cluster.run_cli("cluster", "start", check=False, timeout=TIMEOUT_SECONDS)
        if wait_until(lambda: are_all_nodes_up(cluster), TIMEOUT_SECONDS):
            return
        status = cluster.run_cli("cluster", "status", check=False).stdout
        error_type = BugFound if "other forced restarts" in status else RuntimeError
        raise error_type(f"expected every node to be up, got:\n{status}")


run_reproduction(reproduce_bug)
