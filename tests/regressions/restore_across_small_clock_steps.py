"""BAK1: a restore has the wrong commits, and exits with 0, after a clock step of under 10 s.

The only writer's clock goes back by 2 s while it restarts, and by 5 s while it runs. Then every
node restarts, 4 s behind. --control leaves the clock unchanged.
"""
import argparse
import time

from harness import BugFound, run_reproduction, start_cluster
from support.clock import STEP_BACK_SIGNAL, restart_with_clock_offset, shift_clock
from support.repository import restore_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    restore_times = []
    with start_cluster(options, "--writers", 1) as source:
        source.open_connection().execute("CREATE TABLE events (id int)")
        source.run_cli("backup", "--repository", repository)
        restart_with_clock_offset(source, "writer-1", 0 if options.control else 2)
        for is_restart in (True, False):
            source.open_connection().execute("INSERT INTO events VALUES (1)")
            if is_restart:
                restart_with_clock_offset(source, "writer-1", 0)
            elif not options.control:
                source.signal_nodes(STEP_BACK_SIGNAL, "writer-1")
            query = "SELECT clock_timestamp()::text"
            restore_times.append(source.open_connection().execute(query).fetchone()[0])
        # No commit shows that the clock has reached this time.
        time.sleep(3)
        restore_times.append(source.open_connection().execute(query).fetchone()[0])
        source.run_cli("cluster", "stop")
        with shift_clock(options.scratch_directory, 0 if options.control else -4):
            source.start_nodes()
        source.open_connection().execute("INSERT INTO events VALUES (1)")
        source.run_cli("backup", "--repository", repository)
    for expected_count, restore_time in zip([1, 2, 2], restore_times):
        arguments = ["--repository", repository, "--to-time", restore_time]
        with restore_cluster(options, *arguments, check=False) as (target, result):
            if result.returncode:
                raise BugFound(f"expected a restore to {restore_time}, got: {result.stdout}")
            row_count = len(target.open_connection().execute("TABLE events").fetchall())
        if row_count != expected_count:
            raise BugFound(f"expected {expected_count} rows at {restore_time}, got {row_count}")


run_reproduction(reproduce_bug)
