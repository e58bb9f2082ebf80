"""SCH8, OPS8: a backup taken after a salvage, before any writer ran, repeated a sequence value.

Only an SQL connection advances the sequences after a salvage, and the restored cluster had no
record of the salvage. --control starts the writers before the backup.
"""
import argparse

from harness import run_reproduction
from support.salvaged_backup import check_restored_sequence


def reproduce_bug(options: argparse.Namespace) -> None:
    check_restored_sequence(options, lambda cluster: options.control and cluster.start_nodes())


run_reproduction(reproduce_bug)
