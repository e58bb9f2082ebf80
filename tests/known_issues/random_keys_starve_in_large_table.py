"""A large block that inserts random keys into a table of over 128 MB loses in every retry.

Its retries reserve only the last 128 MB of the table. During each attempt, other clients insert one
small row each. --control uses a bigserial key.

Depends on timing.
"""
import argparse

from harness import run_reproduction
from large_insert_with_random_keys_starves import check_retries


def reproduce_bug(options: argparse.Namespace) -> None:
    check_retries(options, initial_rows=(1500, 130_000), block_rows=(1500, 12_000))


run_reproduction(reproduce_bug)
