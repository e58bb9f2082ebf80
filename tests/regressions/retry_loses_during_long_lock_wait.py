"""A SERIALIZABLE transaction updates a busy row, and then waits over 2 s for a contended advisory
lock, while its session holds another one. Its retries lost too. --control takes the lock first.
"""
import argparse

from harness import run_reproduction
from serializable_retry_loses_during_lock_wait import check_retries


def reproduce_bug(options: argparse.Namespace) -> None:
    check_retries(options, hold_seconds=3, attempt_count=4)


run_reproduction(reproduce_bug)
