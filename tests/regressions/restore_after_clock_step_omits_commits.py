"""A restore by time omits earlier commits, and fails, after the writers' time has stepped back.

The clock of the only writer is 45 s ahead, and is then corrected. --control leaves it unchanged.
"""
import argparse
import contextlib
import subprocess

from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.clock import restart_with_clock_offset
from support.repository import count_rows_at_occurrence, start_archiver


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    with start_cluster(options, "--writers", 1) as source, contextlib.ExitStack() as stack:
        source.run_cli("backup", "--repository", repository)
        restart_with_clock_offset(source, "writer-1", 0 if options.control else 45)
        source.open_connection().execute("CREATE TABLE events (id int)")
        restart_with_clock_offset(source, "writer-1", 0)
        connection = source.open_connection()
        connection.execute("INSERT INTO events VALUES (1)")
        (restore_time,) = connection.execute("SELECT clock_timestamp()::text").fetchone()
        stack.callback(stack.enter_context(start_archiver(source, repository)).terminate)
        arguments = ["--repository", repository, "--to-time", restore_time]

        def is_time_archived() -> bool:
            command = [options.quorate, "restore", "--verify-only", *arguments]
            return b"may lack commits" not in subprocess.run(command, capture_output=True).stderr

        if not wait_until(is_time_archived, 60):
            raise RuntimeError(f"the archive has not reached {restore_time} after 60 s")
        if (row_count := count_rows_at_occurrence(options, arguments, 2, "events")) != 1:
            raise BugFound(f"expected 1 row at {restore_time}, got {row_count}")


run_reproduction(reproduce_bug)
