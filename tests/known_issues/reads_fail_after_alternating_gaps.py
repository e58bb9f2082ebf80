"""DUR10: uncached reads fail with one zone down, if the gaps of the other two alternate.

Zone a, zone b and zone a again miss some log. Zone c dies while both backfill over slow links. No
replica then has a peer with every entry through its last gap, as rule T5 requires.
--control omits the second outage of zone a.

Depends on timing.
"""
import argparse
import time

from harness import BugFound, run_reproduction, start_cluster
from psycopg import errors
from stalled_complete_replicas_block_gap_reads import (
    ZONE_A, ZONE_B, ZONE_C, prepare_cluster, run_outage
)
from support.node_control import kill_named_nodes

RECOVERY_SECONDS = 2


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--segments", 1) as cluster:
        prepare_cluster(cluster)
        for names in (ZONE_A, ZONE_B) if options.control else (ZONE_A, ZONE_B, ZONE_A):
            run_outage(cluster, names)
        connection = cluster.open_connection(options="-c statement_timeout=10s")
        kill_named_nodes(cluster, *ZONE_C)
        time.sleep(RECOVERY_SECONDS)
        try:
            connection.execute("TABLE parcels LIMIT 1")
        except (errors.CannotConnectNow, errors.QueryCanceled) as error:
            raise BugFound(f"expected a row with only zone c down, got {error.sqlstate}") from None


run_reproduction(reproduce_bug)
