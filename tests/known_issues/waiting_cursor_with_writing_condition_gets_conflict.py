"""With waiting, a locking cursor whose condition writes gets 40001 if one of its rows has changed.

PostgreSQL 15 returns the new version of that row, and omits a row that was inserted after the
DECLARE. --control calls the function in the select list instead.
"""
import argparse

from harness import run_reproduction
from waiting_cursor_with_writing_condition_starts_late import check_cursor


def reproduce_bug(options: argparse.Namespace) -> None:
    check_cursor(options, accepts_conflict=False)


run_reproduction(reproduce_bug)
