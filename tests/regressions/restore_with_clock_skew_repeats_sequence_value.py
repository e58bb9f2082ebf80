"""A restore to the time of one writer omits a nextval call that another served just before.

The clock of that writer is 1 s ahead, and its commits reach the other one 200 ms late. --control
leaves the clock unchanged.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster
from support.clock import restart_with_clock_offset
from support.repository import restore_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    with start_cluster(options, "--writers", 2, "--cache-lag-ms", 200) as source:
        restart_with_clock_offset(source, "writer-1", 0 if options.control else 1)
        first, second = source.open_connection(0), source.open_connection(1)
        second.execute("CREATE SEQUENCE ids CACHE 1")
        source.run_cli("backup", "--repository", repository)
        first.execute("SELECT nextval('ids')")
        (restore_time,) = second.execute("SELECT clock_timestamp()::text").fetchone()
        source.run_cli("backup", "--repository", repository)
    with restore_cluster(options, "--repository", repository, "--to-time", restore_time) as result:
        (actual,) = result[0].open_connection().execute("SELECT nextval('ids')").fetchone()
    if actual != 2:
        raise BugFound(f"expected nextval 2, got {actual}")


run_reproduction(reproduce_bug)
