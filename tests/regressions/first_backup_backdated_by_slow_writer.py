"""BAK1, BAK2: a slow writer still backdates the first backup of a repository.

All clocks are correct at the restore time and at the DELETE after it. The only writer then restarts
with its clock an hour behind, and the first backup is taken. A second one follows the correction.
--control leaves the clock unchanged.
"""
import argparse
import time

from harness import BugFound, run_reproduction, start_cluster
from support.clock import restart_with_clock_offset
from support.repository import restore_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    location = ["--repository", options.scratch_directory / "repository"]
    with start_cluster(options, "--writers", 1) as source:
        connection = source.open_connection()
        connection.execute("CREATE TABLE invoices AS SELECT generate_series(1, 100) AS id")
        (restore_time,) = connection.execute("SELECT clock_timestamp()::text").fetchone()
        time.sleep(2)
        connection.execute("DELETE FROM invoices")
        restart_with_clock_offset(source, "writer-1", 0 if options.control else -3600)
        time.sleep(2)
        print(source.run_cli("backup", *location).stdout)
        restart_with_clock_offset(source, "writer-1", 0)
        time.sleep(2)
        print(source.run_cli("backup", *location).stdout)
    arguments = [*location, "--to-time", restore_time]
    with restore_cluster(options, *arguments, check=False) as (target, result):
        print(result.stdout)
        if result.returncode:
            return
        (row_count,) = target.open_connection().execute("SELECT count(*) FROM invoices").fetchone()
    raise BugFound(f"expected a refusal of {restore_time}, when the table had 100 rows, "
                   f"got exit code 0 and {row_count} rows")


run_reproduction(reproduce_bug)
