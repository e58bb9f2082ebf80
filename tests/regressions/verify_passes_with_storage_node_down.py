"""OPS13: `cluster verify` exits with 0 although a storage node is down.

With one segment on seven nodes, storage-7 holds ten commit log replicas and no segment. `verify`
calls only the replicas of segments, so it does not notice that storage-7 is down. --control kills
storage-1 instead, which holds the segment.
"""
import argparse
import signal

from harness import BugFound, run_reproduction, start_cluster, wait_until


def reproduce_bug(options: argparse.Namespace) -> None:
    name = "storage-1" if options.control else "storage-7"
    with start_cluster(options, "--writers", 2, "--storage-nodes", 7, "--segments", 1) as cluster:
        cluster.open_connection(1).execute(
            "CREATE TABLE parcels AS SELECT generate_series(1, 1000) AS id"
        )
        cluster.signal_nodes(signal.SIGKILL, name)
        if not wait_until(lambda: cluster.get_nodes()[name]["state"] == "down", 10):
            raise RuntimeError(f"{name} is not down 10 s after SIGKILL")
        result = cluster.run_cli("cluster", "verify", check=False)
        if result.returncode == 0:
            raise BugFound(
                f"{name} is down with {cluster.get_nodes()[name]['replicas']} replicas; expected"
                f" exit code 1, got 0: {result.stdout.splitlines()[-1]}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
