"""A restore by time omits earlier commits, and fails, after the writers' time has stepped back.

The clock of the only writer is 45 s ahead, and is then corrected. --control leaves it unchanged.
"""
import argparse
import contextlib

from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.clock import restart_with_clock_offset
from support.repository import restore_cluster, start_archiver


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

        def try_restore() -> bool:
            arguments = ["--repository", repository, "--to-time", restore_time]
            with restore_cluster(options, *arguments, check=False) as (_, result):
                if "omits some commits" in result.stdout:
                    raise BugFound(f"expected every commit before {restore_time}: {result.stdout}")
                return result.returncode == 0

        if not wait_until(try_restore, 60):
            raise RuntimeError(f"the archive has not reached {restore_time} after 60 s")


run_reproduction(reproduce_bug)
