"""OPS1, OPS4: `remove-node` writes back the cluster file that it read before its drain.

storage-2 is down, so `remove-node storage-7` waits, as documented. The operator follows the Repair
table of docs/membership.md and adds a node to the zone of storage-2. That node, storage-8, replaces
storage-2, and the drain completes. `remove-node` then deletes storage-8 from the cluster file,
although it holds a replica of every segment. --control runs the same commands one after another.
"""
import argparse
import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, run_reproduction, start_cluster, wait_until


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(
        options, "--writers", 1, "--storage-nodes", 7, "--replace-after-s", 5
    ) as cluster:
        cluster.open_connection().execute(
            "CREATE TABLE parcels AS SELECT generate_series(1, 1000) AS id"
        )
        cluster.signal_nodes(signal.SIGKILL, "storage-2")
        executor = ThreadPoolExecutor()
        if not options.control:
            removal = executor.submit(
                cluster.run_cli, "cluster", "remove-node", "storage-7", timeout=60
            )
            if not wait_until(lambda: cluster.get_nodes()["storage-7"]["draining"], 20):
                raise RuntimeError("storage-7 is not draining after 20 s")
        addition = cluster.run_cli(
            "cluster", "add-node", "storage", "--zone", "b", check=options.control
        )
        if addition.returncode:
            print(f"add-node refused to run beside remove-node: {addition.stdout}")
            executor.shutdown()
            return
        added_pid = cluster.get_nodes()["storage-8"]["pid"]
        try:
            if options.control:
                removal = executor.submit(
                    cluster.run_cli, "cluster", "remove-node", "storage-7", timeout=60
                )
            print(addition.stdout, removal.result().stdout, sep="")
            if "storage-8" not in cluster.get_nodes():
                verification = cluster.run_cli("cluster", "verify", check=False).stdout.strip()
                raise BugFound(
                    "add-node and remove-node both exited with 0; expected storage-8 in the"
                    f" cluster file, but it lists {list(cluster.get_nodes())}; `cluster verify`"
                    f" prints {verification!r}"
                )
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.kill(added_pid, signal.SIGKILL)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
