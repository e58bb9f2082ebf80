"""A restore to the time of an idle writer includes a later DELETE of another writer.

The clock of the idle writer is 5 s ahead. --control leaves the clock unchanged.
"""
import argparse
import time

from harness import BugFound, run_reproduction, start_cluster
from support.clock import restart_with_clock_offset
from support.repository import restore_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    with start_cluster(options, "--writers", 2, "--writer-threads", 1) as source:
        connection = source.open_connection(0)
        connection.execute("CREATE TABLE events (id int)")
        source.run_cli("backup", "--repository", repository)
        restart_with_clock_offset(source, "writer-2", 0 if options.control else 5)
        connection.execute("INSERT INTO events VALUES (1)")
        (restore_time,) = source.open_connection(1).execute(
            "SELECT clock_timestamp()::text FROM events").fetchone()
        time.sleep(2)
        connection.execute("SELECT * FROM events")
        connection.execute("DELETE FROM events")
        time.sleep(4)
        source.run_cli("backup", "--repository", repository)
    with restore_cluster(options, "--repository", repository, "--to-time", restore_time) as result:
        (row_count,) = result[0].open_connection().execute("SELECT count(*) FROM events").fetchone()
    if row_count != 1:
        raise BugFound(f"expected 1 row at {restore_time}, got {row_count}")


run_reproduction(reproduce_bug)
