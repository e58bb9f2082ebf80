"""BAK1: a restore to a time just after a forward step of one clock includes a later commit.

writer-1 supplies the restore time after its clock has stepped by 5 s. writer-2 then commits before
it has heard of the step. --control omits the step.

Depends on timing.
"""
import argparse
import os
import signal
import time

from harness import BugFound, run_reproduction, start_cluster
from support.clock import restart_with_clock_offset
from support.repository import restore_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    location = ["--repository", options.scratch_directory / "repository"]
    with start_cluster(options, "--writers", 2) as source:
        restart_with_clock_offset(source, "writer-1", 0)
        first, second = source.open_connection(0), source.open_connection(1)
        second.execute("CREATE TABLE payments AS SELECT 1 AS id")
        source.run_cli("backup", *location)
        if not options.control:
            os.kill(source.get_nodes()["writer-1"]["pid"], signal.SIGUSR2)
        time.sleep(0.001)
        (restore_time,) = first.execute("SELECT clock_timestamp()::text").fetchone()
        second.execute("DELETE FROM payments")
        # The archiver's clock must pass the restore time too.
        time.sleep(6)
        source.run_cli("backup", *location)
    with restore_cluster(options, *location, "--to-time", restore_time) as (target, _):
        if not target.open_connection().execute("TABLE payments").fetchall():
            raise BugFound("expected the row that was deleted after the restore time, got none")


run_reproduction(reproduce_bug)
