"""DUR22, DUR10, DUR11: uncached reads fail if two zones have different gaps, and the third zone
fails without going silent.

Zone a, and then zone b, misses some log and returns. While both backfill, the disks of zone c stall
(with --partition, its links to the writer fail instead). Zone c still reports itself as complete,
so the other four replicas refuse the reads of T5. A delay between the storage nodes slows the
backfill, which simulates a long outage.
--control kills zone c instead.
"""
import argparse
import os
import sys
import time

from harness import BugFound, Cluster, TriggerMissed, run_reproduction, start_cluster, wait_until
from support.node_control import (
    ROW_COUNT, create_rows, get_row_count, kill_named_nodes, start_named_nodes
)
from support.outages import get_storage_metric

ZONE_A, ZONE_B, ZONE_C = ([f"storage-{number}", f"storage-{number + 3}"] for number in (1, 2, 3))
# About one backfill request each.
MISSED_ENTRY_COUNT = 130
ENTRY_BYTES = 270_000
DELAY_MS = 400
READ_TIMEOUT_SECONDS = 15
PARTITION_OPTION = "--partition"


def prepare_cluster(cluster: Cluster) -> None:
    create_rows(cluster)
    cluster.open_connection().execute("CREATE TABLE scans (image bytea)")
    cluster.run_cli("cluster", "stop")
    cluster_file = cluster.data_directory / "cluster.toml"
    cluster_file.write_text("log_retention_mb = 1\n" + cluster_file.read_text())
    cluster.start_nodes("--cache-mb", 4)


def run_outage(cluster: Cluster, names: list[str]) -> None:
    kill_named_nodes(cluster, *names)
    with cluster.open_connection() as connection:
        for _ in range(MISSED_ENTRY_COUNT):
            connection.execute("INSERT INTO scans VALUES (%s)", [os.urandom(ENTRY_BYTES)])
    if not wait_until(lambda: max(get_storage_metric(cluster, "log_bytes")) <= 1 << 20, 15):
        raise RuntimeError("the missed entries are not cold after 15 s")
    applied_count = max(get_storage_metric(cluster, "applied_entries"))
    peers = ",".join(name for name in ZONE_A + ZONE_B + ZONE_C if name not in names)
    cluster.run_cli(
        "cluster", "fault", "delay", peers, "--peers", ",".join(names), "--ms", DELAY_MS)
    start_named_nodes(cluster, *names)

    def have_all_nodes_checkpointed() -> bool:
        counts = get_storage_metric(cluster, "checkpointed_entries")
        return len(counts) == 6 and min(counts) >= applied_count

    if not wait_until(have_all_nodes_checkpointed, 20):
        raise RuntimeError(f"{names} have not checkpointed {applied_count} entries after 20 s")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--segments", 1) as cluster:
        prepare_cluster(cluster)
        run_outage(cluster, ZONE_A)
        run_outage(cluster, ZONE_B)
        if options.control:
            kill_named_nodes(cluster, *ZONE_C)
        elif USES_PARTITION:
            cluster.run_cli("cluster", "fault", "partition", "zone-c", "--peers", "writers")
        else:
            cluster.run_cli("cluster", "fault", "stall-disk", ",".join(ZONE_C))
        time.sleep(1)
        if wait_until(lambda: get_row_count(cluster) == ROW_COUNT, READ_TIMEOUT_SECONDS):
            if 0 in get_storage_metric(cluster, "incomplete_segments")[:2]:
                raise TriggerMissed("a backfill has ended before the read")
            return
        raise BugFound(f"expected {ROW_COUNT} rows within {READ_TIMEOUT_SECONDS} s of the failure "
                       f"of zone c, actual {get_row_count(cluster)!r}")


USES_PARTITION = PARTITION_OPTION in sys.argv
if USES_PARTITION:
    sys.argv.remove(PARTITION_OPTION)
if __name__ == "__main__":
    run_reproduction(reproduce_bug)
