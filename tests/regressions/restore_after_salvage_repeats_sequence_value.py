"""SCH8, OPS8: the restore of a backup taken just after a salvage repeated a kept sequence value.

A salvage keeps a row with an id whose reservation is lost. Only the first SQL connection advances
the sequences, and neither force-restart nor backup made one. The restored cluster has no record of
the salvage, and so never advanced them. --control connects once before the backup.
"""
import argparse

from harness import Cluster, run_reproduction
from support.salvaged_backup import check_restored_sequence


def reproduce_bug(options: argparse.Namespace) -> None:
    def start_writers(cluster: Cluster) -> None:
        cluster.start_nodes()
        if options.control:
            cluster.open_connection().close()

    check_restored_sequence(options, start_writers)


run_reproduction(reproduce_bug)
