"""A move whose two nodes have died also blocks the repair of every other replica of its segment.

Zone a (storage-1, -4 and -7) dies just after the first promotion of a drain. Two new
nodes join the zone, but its third node, which has no part in that move, is never replaced.
--control kills the zone one version earlier, before the promotion.
"""
import argparse
import os
import signal
import subprocess
import time

from harness import BugFound, run_reproduction, start_cluster, wait_until

# Version 2 marks the drain, and version 3 names the learners.
PROMOTION_VERSION = 4
TIMEOUT_SECONDS = 45


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--writer-threads", 1, "--storage-nodes", 7,
                       "--replace-after-s", 3) as cluster:
        def is_replaced() -> bool:
            time.sleep(0.5)
            current_nodes = cluster.get_nodes()
            return any(current_nodes[name]["replicas"] == 0 for name in ("storage-4", "storage-7"))

        cluster.open_connection().execute("CREATE TABLE events AS SELECT generate_series(1, 9999)")
        nodes = cluster.get_nodes()
        log_file = cluster.data_directory / "logs" / "writer-1.log"
        version = PROMOTION_VERSION - options.control
        drain = subprocess.Popen(
            [options.quorate, "cluster", "drain", "storage-1",
             "--data-dir", cluster.data_directory], stdout=subprocess.DEVNULL)
        try:
            if not wait_until(lambda: f"membership version {version}" in log_file.read_text(), 30):
                raise RuntimeError(f"writer-1 has not adopted version {version} after 30 s")
            for name in ("storage-1", "storage-4", "storage-7"):
                os.kill(nodes[name]["pid"], signal.SIGKILL)
        finally:
            drain.kill()
        for _ in range(2):
            cluster.run_cli("cluster", "add-node", "storage", "--zone", "a")
        if wait_until(is_replaced, TIMEOUT_SECONDS):
            return
        status = cluster.run_cli("cluster", "status", check=False).stdout
        raise BugFound(f"expected a repair of the third node in {TIMEOUT_SECONDS} s:\n{status}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
