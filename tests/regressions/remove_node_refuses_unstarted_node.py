"""OPS1: a storage node that was added but never started cannot be removed.

After `add-node storage --host` with a wrong host, `remove-node` ("alive or dead") fails with
"node 22 is not a storage member". --control lets the node start first.
"""
import argparse
import subprocess

from harness import BugFound, run_reproduction, start_cluster, wait_until


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        if options.control:
            cluster.run_cli("cluster", "add-node", "storage")
            wait_until(lambda: cluster.get_nodes()["storage-7"]["replicas"] > 0, 20)
        else:
            subprocess.run(
                [
                    options.quorate,
                    "cluster",
                    "add-node",
                    "storage",
                    "--host",
                    "127.0.0.2",
                    "--cluster-file",
                    cluster.data_directory / "cluster.toml",
                ],
                check=True,
                timeout=60,
            )
        result = cluster.run_cli("cluster", "remove-node", "storage-7", check=False, timeout=60)
        if result.returncode or "storage-7" in cluster.get_nodes():
            raise BugFound(
                f"expected the removal of storage-7, got exit code {result.returncode}: "
                f"{result.stdout.strip()}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
