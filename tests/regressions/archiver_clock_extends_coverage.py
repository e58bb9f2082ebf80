"""BAK2: with the archiver's clock an hour ahead, a restore accepts a time after the archive's end.

The cluster is idle while the archiver runs. --control leaves the clock unchanged.
"""
import argparse
import re

from harness import BugFound, run_reproduction, start_cluster
from support.clock import shift_clock
from support.repository import restore_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    location = ["--repository", options.scratch_directory / "repository"]
    with start_cluster(options, "--writers", 1) as source:
        connection = source.open_connection()
        connection.execute("CREATE TABLE events (id int)")
        source.run_cli("backup", *location)
        with shift_clock(options.scratch_directory, 0 if options.control else 3600):
            output = source.run_cli("backup", *location).stdout
        connection.execute("INSERT INTO events VALUES (1)")
        (late_time,) = connection.execute("SELECT clock_timestamp()::text").fetchone()
    with restore_cluster(options, *location, "--to-time", late_time, check=False) as (_, result):
        if "may lack commits" not in result.stdout:
            raise BugFound(f"expected a refusal of {late_time}, got: {result.stdout}")
    (backup_time,) = re.findall(r"restores to (\S+) or later", output)
    with restore_cluster(options, *location, "--to-time", backup_time) as (target, _):
        if rows := target.open_connection().execute("TABLE events").fetchall():
            raise BugFound(f"expected no rows at {backup_time}, got {rows}")


run_reproduction(reproduce_bug)
