"""DUR10: uncached reads fail with two replicas down, if the other four all have a gap.

Zone a, and then zone b, misses more than log_retention_mb and cold_log_mb, and returns. Zone c dies
while both copy pages. No disk is lost, and at most two nodes are down at once, but no replica
serves a segment until its copy is complete. The small settings simulate a large volume.
--control omits the outage of zone b.
"""
import argparse

from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until
from support.node_control import (
    ROW_COUNT, create_rows, get_row_count, kill_named_nodes, start_named_nodes
)
from support.outages import get_storage_metric, insert_random_scans

LOG_RETENTION_MIB = 4
SETTINGS = f"repair_mb_per_s = 1\ncold_log_mb = 1\nlog_retention_mb = {LOG_RETENTION_MIB}\n"
ZONE_A, ZONE_B, ZONE_C = ([f"storage-{number}", f"storage-{number + 3}"] for number in (1, 2, 3))


def run_outage(cluster: Cluster, names: list[str], missed_mb: int) -> None:
    kill_named_nodes(cluster, *names)
    insert_random_scans(cluster, missed_mb)
    # No error at the timeout: the nodes may keep these entries in memory.
    wait_until(lambda: max(get_storage_metric(cluster, "log_bytes")) <= LOG_RETENTION_MIB << 20, 8)
    applied_count = max(get_storage_metric(cluster, "applied_entries"))
    start_named_nodes(cluster, *names)

    def have_all_nodes_applied() -> bool:
        counts = get_storage_metric(cluster, "applied_entries")
        return len(counts) == 6 and min(counts) >= applied_count

    if not wait_until(have_all_nodes_applied, 20):
        raise RuntimeError(f"{names} have not applied {applied_count} entries after 20 s")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--segments", 1, "--cache-mb", 4) as cluster:
        create_rows(cluster)
        cluster.open_connection().execute("CREATE TABLE scans (image bytea)")
        cluster.run_cli("cluster", "stop")
        cluster_file = cluster.data_directory / "cluster.toml"
        cluster_file.write_text(SETTINGS + cluster_file.read_text())
        cluster.start_nodes()

        run_outage(cluster, ZONE_A, missed_mb=60)
        if not options.control:
            run_outage(cluster, ZONE_B, missed_mb=10)
        kill_named_nodes(cluster, *ZONE_C)
        if not wait_until(lambda: get_row_count(cluster) == ROW_COUNT, 6):
            incomplete_counts = get_storage_metric(cluster, "incomplete_segments")
            if not all(incomplete_counts):
                raise RuntimeError(f"reads fail with incomplete_segments {incomplete_counts}")
            raise BugFound(f"expected {ROW_COUNT} rows with only {ZONE_C} down, "
                           f"got {get_row_count(cluster)!r}")


run_reproduction(reproduce_bug)
