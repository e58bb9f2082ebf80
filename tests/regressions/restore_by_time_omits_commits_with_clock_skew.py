"""BAK1 (known bug 6): a restore by time omits earlier commits if another writer's clock is ahead.

The clock of writer-2 is 2 s ahead.
The time is taken from writer-1, and only commits of writer-1 are checked. --control adds 0 s.
"""
import argparse
import time

from harness import BugFound, run_reproduction, start_cluster
from support.clock import restart_with_clock_offset
from support.repository import restore_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    with start_cluster(options, "--writers", 2) as source:
        restart_with_clock_offset(source, "writer-2", 0 if options.control else 2)
        connections = [source.open_connection(0), source.open_connection(1)]
        connections[0].execute("CREATE TABLE events_1 (id int); CREATE TABLE events_2 (id int)")
        source.run_cli("backup", "--repository", repository)
        time.sleep(2.5)
        expected_count = 300
        for row_id in range(expected_count):
            connections[1].execute(f"INSERT INTO events_2 VALUES ({row_id})")
            connections[0].execute(f"INSERT INTO events_1 VALUES ({row_id})")
            time.sleep(0.01)
        restore_time = connections[0].execute("SELECT clock_timestamp()::text").fetchone()[0]
        connections[0].execute("DELETE FROM events_1")
        time.sleep(2.5)
        source.run_cli("backup", "--repository", repository)
    arguments = ["--repository", repository, "--to-time", restore_time]
    with restore_cluster(options, *arguments) as (target, _):
        row_count = target.open_connection().execute("SELECT count(*) FROM events_1").fetchone()[0]
    if row_count != expected_count:
        raise BugFound(
            f"expected the {expected_count} commits that writer-1 acknowledged before"
            f" {restore_time}, got {row_count}"
        )


run_reproduction(reproduce_bug)
