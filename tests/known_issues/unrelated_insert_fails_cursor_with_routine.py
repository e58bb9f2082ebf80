"""With waiting, an unrelated insert fails a locking cursor whose condition calls a routine.

PostgreSQL 15 returns all three jobs. --control omits the insert.
"""
import argparse

from harness import run_reproduction
from unrelated_insert_fails_waiting_cursor import check_cursor


def reproduce_bug(options: argparse.Namespace) -> None:
    check_cursor(options, "record_run(id)")


run_reproduction(reproduce_bug)
