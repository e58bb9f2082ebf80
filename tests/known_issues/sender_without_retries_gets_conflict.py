"""NOT7: with quorate.max_retries = 0, a one-shot sender of 50 ms gets 40001 from another sender.

With --control, the other session inserts into a table of its own instead of sending.
Depends on timing.
"""
import argparse

from harness import run_reproduction
from small_sender_fails_notifying_block import check_sender


def reproduce_bug(options: argparse.Namespace) -> None:
    check_sender(options, ["SET quorate.max_retries = 0",
                           "UPDATE charges SET amount = 0 WHERE id = 1; SELECT pg_sleep(0.05)"])


run_reproduction(reproduce_bug)
