"""BAK1: a restore to a time just after a forward step of one clock repeats a sequence value.

The clock of writer-1 steps by 5 s before a nextval. writer-2 supplies the restore time
before it has heard of the step. --control omits the step.
"""
import argparse
import os
import signal
import time

from harness import BugFound, run_reproduction, start_cluster
from support.clock import RELAY_SECONDS, restart_with_clock_offset
from support.repository import restore_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    location = ["--repository", options.scratch_directory / "repository"]
    with start_cluster(options, "--writers", 2) as source:
        restart_with_clock_offset(source, "writer-1", 0)
        first, second = source.open_connection(0), source.open_connection(1)
        second.execute("CREATE SEQUENCE ids CACHE 1")
        source.run_cli("backup", *location)
        source.run_cli("cluster", "fault", "partition", "writer-1", "--peers", "writer-2")
        first.execute("SELECT nextval('ids')")
        writer_pid = source.get_nodes()["writer-1"]["pid"]
        step_time = time.monotonic()
        if not options.control:
            os.kill(writer_pid, signal.SIGUSR2)
        time.sleep(0.001)
        first.execute("SELECT nextval('ids')")
        elapsed_seconds = time.monotonic() - step_time
        (restore_time,) = second.execute("SELECT clock_timestamp()::text").fetchone()
        source.run_cli("backup", *location)
    with restore_cluster(options, *location, "--to-time", restore_time) as (target, _):
        (actual,) = target.open_connection().execute("SELECT nextval('ids')").fetchone()
    if actual != 3:
        raise BugFound(f"expected nextval 3, got {actual}")
    if elapsed_seconds < RELAY_SECONDS and not options.control:
        raise BugFound(f"expected no acknowledgement within {RELAY_SECONDS} s of the step")


run_reproduction(reproduce_bug)
