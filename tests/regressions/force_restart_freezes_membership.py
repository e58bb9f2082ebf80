"""OPS1, OPS2, OPS5: after a forced restart that discards a membership change, no other can commit.

A writer is added, which makes membership version 2. The storage disks then go back to earlier
copies while the writers keep running, and `force-restart --accept-data-loss` accepts the reported
loss. Every node is `up` afterwards, but the nodes keep version 2 while the volume stores version 1.
A dead node is then never replaced, and `drain` fails. --control adds the writer before the copies
are taken.
"""
import argparse
import json
import shutil
import signal
import time

from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until

STORAGE_NODES = [f"storage-{number}" for number in range(1, 8)]
REPLACE_AFTER_SECONDS = 5
REPAIR_TIMEOUT_SECONDS = 30


def add_writer(cluster: Cluster) -> None:
    cluster.run_cli("cluster", "add-node", "writer")
    if not wait_until(
        lambda: json.loads(cluster.run_cli("cluster", "status", "--json").stdout)[
            "membership_version"
        ]
        > 1,
        20,
    ):
        raise RuntimeError("the new writer is not a member after 20 s")


def reproduce_bug(options: argparse.Namespace) -> None:
    image_directory = options.scratch_directory / "image"
    with start_cluster(
        options,
        "--writers",
        1,
        "--storage-nodes",
        len(STORAGE_NODES),
        "--writer-threads",
        1,
        "--replace-after-s",
        REPLACE_AFTER_SECONDS,
    ) as cluster:
        cluster.open_connection().execute("CREATE TABLE parcels AS SELECT 1 AS id")
        if options.control:
            add_writer(cluster)
        cluster.run_cli("cluster", "stop")
        shutil.copytree(cluster.data_directory, image_directory)
        cluster.start_nodes()
        if not options.control:
            add_writer(cluster)
        cluster.open_connection().execute("INSERT INTO parcels VALUES (2)")

        cluster.signal_nodes(signal.SIGKILL, *STORAGE_NODES)
        wait_until(
            lambda: not any(
                node["pid"] for node in cluster.get_nodes().values() if node["role"] == "storage"
            ),
            10,
        )
        for name in STORAGE_NODES:
            shutil.rmtree(cluster.data_directory / name)
            shutil.copytree(image_directory / name, cluster.data_directory / name)
        time.sleep(2)
        print(cluster.run_cli("cluster", "start", check=False).stdout, end="")
        cluster.run_cli("cluster", "force-restart", "--accept-data-loss")
        if not wait_until(
            lambda: all(node["state"] == "up" for node in cluster.get_nodes().values()), 30
        ):
            raise RuntimeError("not every node is up 30 s after the forced restart")
        cluster.open_connection().execute("INSERT INTO parcels VALUES (3)")

        cluster.signal_nodes(signal.SIGKILL, "storage-7")
        if not wait_until(
            lambda: cluster.get_nodes()["storage-7"]["replicas"] == 0, REPAIR_TIMEOUT_SECONDS
        ):
            drain = cluster.run_cli("cluster", "drain", "storage-7", check=False)
            raise BugFound(
                f"expected a repair after {REPLACE_AFTER_SECONDS} s, but the dead storage-7 still"
                f" holds {cluster.get_nodes()['storage-7']['replicas']} replicas after"
                f" {REPAIR_TIMEOUT_SECONDS} s; `drain` exits with {drain.returncode}:"
                f" {drain.stdout.strip()}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
