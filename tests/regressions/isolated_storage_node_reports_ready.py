"""OPS10: a storage node that takes part in no quorum stays `up` and answers /ready with 200.

Three of six storage nodes are partitioned from every other node, and later get full disks. In both
cases no write quorum exists, but `cluster status` prints "16 segments with 6 of 6 replicas up".
--control kills the three nodes instead, which is reported correctly.
"""
import argparse
import contextlib
import http.client
import signal

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until

FAILED_NODES = ["storage-1", "storage-2", "storage-3"]
DETECTION_TIMEOUT_SECONDS = 12


def get_ready_status(metrics_address: str) -> int | None:
    with contextlib.suppress(OSError), contextlib.closing(
        http.client.HTTPConnection(metrics_address, timeout=2)
    ) as client:
        client.request("GET", "/ready")
        return client.getresponse().status
    return None


def list_ready_nodes(cluster: Cluster) -> list[str]:
    nodes = cluster.get_nodes()
    return [
        name
        for name in FAILED_NODES
        if nodes[name]["state"] == "up" or get_ready_status(nodes[name]["metrics_address"]) == 200
    ]


def check_fault(options: argparse.Namespace, fault: str) -> str | None:
    """Returns a description of the false report, or None."""
    with start_cluster(options, "--writers", 1, name=fault) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE parcels (id integer PRIMARY KEY)")
        if options.control:
            cluster.signal_nodes(signal.SIGKILL, *FAILED_NODES)
        else:
            for name in FAILED_NODES:
                cluster.run_cli("cluster", "fault", fault, name)
        with contextlib.suppress(psycopg.OperationalError):
            connection.execute("INSERT INTO parcels VALUES (1)")
            raise RuntimeError(f"a commit succeeded although {FAILED_NODES} have the fault {fault}")
        if wait_until(lambda: not list_ready_nodes(cluster), DETECTION_TIMEOUT_SECONDS):
            return None
        summary = cluster.run_cli("cluster", "status", check=False).stdout.strip().splitlines()[-1]
        return (
            f"after {fault}, {list_ready_nodes(cluster)} are up or ready, and the summary is"
            f" {summary!r}"
        )


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = [
        failure for fault in ("partition", "fill-disk") if (failure := check_fault(options, fault))
    ]
    if failures:
        raise BugFound(
            'expected `recovering`, /ready 503 and "no write quorum"; ' + "; ".join(failures)
        )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
