"""BAK1: a restore to a time just after a forward step of one clock includes a later commit.

writer-1 supplies the restore time after its clock has stepped by 5 s, and writer-2 commits at once.
--control omits the step.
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
        second.execute("CREATE TABLE payments AS SELECT 1 AS id")
        source.run_cli("backup", *location)
        writer_pid = source.get_nodes()["writer-1"]["pid"]
        step_time = time.monotonic()
        if not options.control:
            os.kill(writer_pid, signal.SIGUSR2)
        # The signal is delivered asynchronously.
        while True:
            (restore_time,) = first.execute("SELECT now()").fetchone()
            if options.control or restore_time.timestamp() > time.time():
                break
            if time.monotonic() > step_time + 60:
                raise RuntimeError("the clock of writer-1 did not step within 60 s")
        elapsed_seconds = time.monotonic() - step_time
        second.execute("DELETE FROM payments")
        # The archiver's clock must pass the restore time too.
        time.sleep(6)
        source.run_cli("backup", *location)
    with restore_cluster(options, *location, "--to-time", restore_time) as (target, _):
        if not target.open_connection().execute("TABLE payments").fetchall():
            raise BugFound("expected the row that was deleted after the restore time, got none")
    if elapsed_seconds < RELAY_SECONDS and not options.control:
        raise BugFound(f"expected no stepped time within {RELAY_SECONDS} s of the step")


run_reproduction(reproduce_bug)
