"""BAK1, BAK2: a restore to a time before the first backup holds a later DELETE, with exit code 0.

The clocks of all nodes are correct, and that of the backup command is 8 s behind.
--control gives the command the correct time.
"""
import argparse
import time

from harness import BugFound, run_reproduction, start_cluster
from support.clock import shift_clock
from support.repository import restore_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    location = ["--repository", options.scratch_directory / "repository"]
    with start_cluster(options, "--writers", 1, "--segments", 2) as source:
        connection = source.open_connection()
        connection.execute("CREATE TABLE events AS SELECT 1 AS id")
        (restore_time,) = connection.execute("SELECT clock_timestamp()::text").fetchone()
        connection.execute("DELETE FROM events")
        time.sleep(1)
        with shift_clock(options.scratch_directory, 0 if options.control else -8):
            print(source.run_cli("backup", *location).stdout)
        # Extends the archive through restore_time.
        source.run_cli("backup", *location)
    arguments = [*location, "--to-time", restore_time]
    with restore_cluster(options, *arguments, check=False) as (target, result):
        print(result.stdout)
        if "no complete backup from before" in result.stdout:
            return
        (row_count,) = target.open_connection().execute("SELECT count(*) FROM events").fetchone()
        if row_count != 1:
            raise BugFound(f"expected 1 row at {restore_time}, got {row_count} with exit code 0")


run_reproduction(reproduce_bug)
