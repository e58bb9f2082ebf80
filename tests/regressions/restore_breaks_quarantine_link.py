"""OPS18: after a restore, a node with the documented disk layout cannot quarantine or rejoin.

docs/recovery.md: "If `pages/` is a file system of its own, make `quarantine` a symbolic link to an
empty directory on it". The restore now accepts such a `pages/`, but erases that directory, so the
link dangles. The node is later replaced during an outage, and returns. --control creates the
directory again after the restore.
"""
import argparse
import shutil
import subprocess
import time

from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.node_control import get_status, kill_named_nodes, start_named_nodes

NODE_NAME = "storage-1"


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    disk_path = options.scratch_directory / "page-disk"
    with start_cluster(options, "--writers", 1, "--segments", 1, name="source") as source:
        source.open_connection().execute("CREATE TABLE parcels AS SELECT generate_series(1, 1000)")
        source.run_cli("backup", "--repository", repository)
    with start_cluster(options, "--writers", 1, "--segments", 2, "--storage-nodes", 9) as target:
        names = [name for name, node in target.get_nodes().items() if node["role"] == "storage"]
        target.run_cli("cluster", "stop")
        cluster_file = target.data_directory / "cluster.toml"
        cluster_file.write_text("replace_after_s = 3\n" + cluster_file.read_text())
        for name in names:
            shutil.rmtree(target.data_directory / name)
            subprocess.run([options.quorate, "create-volume", "--for-restore", "--data-dir",
                            target.data_directory / name], check=True)
        (disk_path / "quarantine").mkdir(parents=True)
        (target.data_directory / NODE_NAME / "pages").symlink_to(disk_path)
        (target.data_directory / NODE_NAME / "quarantine").symlink_to(disk_path / "quarantine")
        start_named_nodes(target, *names)
        subprocess.run([options.quorate, "restore", "--cluster-file", cluster_file,
                        "--repository", repository], check=True)
        if options.control:
            (disk_path / "quarantine").mkdir(exist_ok=True)
        target.start_nodes()
        kill_named_nodes(target, NODE_NAME)
        if not wait_until(lambda: target.get_nodes()[NODE_NAME]["replicas"] == 0
                          and not get_status(target)["moves"], 60):
            raise RuntimeError(f"{NODE_NAME} is not replaced after 60 s")
        start_named_nodes(target, NODE_NAME)
        time.sleep(10)
        node = target.get_nodes()[NODE_NAME]
        if node["state"] != "up":
            log = (target.data_directory / f"logs/{NODE_NAME}.log").read_text()
            raise BugFound(f"expected {NODE_NAME} to be up, got {node['state']!r}. "
                           f"It logs {log.splitlines()[-1]!r}")


run_reproduction(reproduce_bug)
