"""BAK1: a restore contains a commit that was sent after the archive had passed the restore time.

All clocks are correct until 13 s after the restore time. The only writer then restarts with its
clock an hour behind, deletes the rows, and is corrected. --control leaves the clock unchanged.
"""
import argparse
import time

from harness import BugFound, run_reproduction, start_cluster
from support.clock import restart_with_clock_offset
from support.repository import count_rows_at_occurrence, start_archiver


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    location = ["--repository", repository]
    with start_cluster(options, "--writers", 1) as source:
        connection = source.open_connection()
        connection.execute("CREATE TABLE invoices (id int)")
        source.run_cli("backup", *location)
        with start_archiver(source, repository) as archiver:
            try:
                connection.execute("INSERT INTO invoices SELECT generate_series(1, 100)")
                (restore_time,) = connection.execute("SELECT clock_timestamp()::text").fetchone()
                time.sleep(13)
                restart_with_clock_offset(source, "writer-1", 0 if options.control else -3600)
                source.open_connection().execute("DELETE FROM invoices")
                time.sleep(2)
                restart_with_clock_offset(source, "writer-1", 0)
                time.sleep(2)
            finally:
                archiver.terminate()
    row_count = count_rows_at_occurrence(
        options, [*location, "--to-time", restore_time], 1, "invoices")
    if row_count != 100:
        raise BugFound(f"expected 100 rows at {restore_time}, got {row_count} with exit code 0")


run_reproduction(reproduce_bug)
