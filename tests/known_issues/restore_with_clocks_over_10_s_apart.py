"""A restore by time omits earlier commits, and fails, if a writer's clock is 14 s ahead.

--control makes that 2 s.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster
from support.clock import restart_with_clock_offset
from support.repository import restore_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    with start_cluster(options, "--writers", 2) as source:
        source.run_cli("backup", "--repository", repository)
        restart_with_clock_offset(source, "writer-2", 2 if options.control else 14)
        source.open_connection(1).execute("CREATE TABLE events (id int)")
        connection = source.open_connection(0)
        connection.execute("INSERT INTO events VALUES (1)")
        (restore_time,) = connection.execute("SELECT clock_timestamp()::text").fetchone()
        source.run_cli("backup", "--repository", repository)
    arguments = ["--repository", repository, "--to-time", restore_time]
    with restore_cluster(options, *arguments, check=False) as (target, result):
        target.load_dsns()
        has_table = target.open_connection().execute("SELECT to_regclass('events')").fetchone()[0]
    if not has_table and result.returncode == 0:
        raise RuntimeError("expected an incomplete restore to exit with 1")
    if not has_table:
        raise BugFound(f"expected the commits before {restore_time}, got: {result.stdout}")


run_reproduction(reproduce_bug)
