"""OPS2: a storage node whose disk fails so that its page store does not open is never replaced.

storage-7 restarts with a `pages/` that it cannot open (a link to a device that is gone). It neither
votes nor stores pages, but its heartbeats count as a working disk, so its segments stay at five
replicas although its zone has two other nodes. --control leaves the node down.
"""
import argparse
import shutil
import signal

from harness import BugFound, run_reproduction, start_cluster, wait_until

REPLACE_AFTER_SECONDS = 5
REPAIR_TIMEOUT_SECONDS = 35


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(
        options,
        "--writers",
        1,
        "--writer-threads",
        1,
        "--storage-nodes",
        7,
        "--replace-after-s",
        REPLACE_AFTER_SECONDS,
    ) as cluster:
        cluster.open_connection().execute(
            "CREATE TABLE parcels AS SELECT generate_series(1, 1000) AS id"
        )
        cluster.signal_nodes(signal.SIGKILL, "storage-7")
        wait_until(lambda: not cluster.get_nodes()["storage-7"]["pid"], 10)
        pages_path = cluster.data_directory / "storage-7" / "pages"
        shutil.rmtree(pages_path)
        pages_path.symlink_to(options.scratch_directory / "missing_device" / "pages")
        if not options.control:
            cluster.run_cli("cluster", "start", check=False)
        if not wait_until(
            lambda: cluster.get_nodes()["storage-7"]["replicas"] == 0, REPAIR_TIMEOUT_SECONDS
        ):
            node = cluster.get_nodes()["storage-7"]
            raise BugFound(
                f"expected a repair after {REPLACE_AFTER_SECONDS} s; after"
                f" {REPAIR_TIMEOUT_SECONDS} s, storage-7 holds {node['replicas']} replicas and is"
                f" `{node['state']}`: {node['detail']}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
