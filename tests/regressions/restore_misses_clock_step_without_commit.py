"""BAK1: a restore omits a commit with exit code 0 if no commit shows that the time went back.

The only writer is 12 s ahead from before the backup, and is corrected after its last commit.
No archiver runs meanwhile. --control leaves the clock unchanged.
"""
import argparse
import time

from harness import BugFound, run_reproduction, start_cluster
from support.clock import restart_with_clock_offset
from support.repository import count_rows_at_occurrence


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    with start_cluster(options, "--writers", 1) as source:
        source.open_connection().execute("CREATE TABLE events (id int)")
        restart_with_clock_offset(source, "writer-1", 0 if options.control else 12)
        source.run_cli("backup", "--repository", repository)
        source.open_connection().execute("INSERT INTO events VALUES (1)")
        restart_with_clock_offset(source, "writer-1", 0)
        query = "SELECT clock_timestamp()::text"
        (restore_time,) = source.open_connection().execute(query).fetchone()
        time.sleep(10)
        source.run_cli("backup", "--repository", repository)
    arguments = ["--repository", repository, "--to-time", restore_time]
    if (row_count := count_rows_at_occurrence(options, arguments, 2, "events")) != 1:
        raise BugFound(f"expected 1 row at {restore_time}, got {row_count} with exit code 0")


run_reproduction(reproduce_bug)
