"""BAK1: a backup is still backdated if the archiver runs on the machine of the slow writer.

All clocks are correct at the restore time and at the DELETE after it. The machine with the writer
and the archiver then reboots with its clock an hour behind, takes a backup, and is corrected. The
storage nodes' clocks stay correct. --control leaves the clock unchanged.
"""
import argparse
import contextlib
import time
from collections.abc import Iterator

from harness import BugFound, run_reproduction, start_cluster
from support.clock import restart_with_clock_offset, shift_clock
from support.repository import restore_cluster, start_archiver


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    location = ["--repository", repository]
    with start_cluster(options, "--writers", 1) as source:

        @contextlib.contextmanager
        def boot_machine(offset_seconds: int) -> Iterator[None]:
            restart_with_clock_offset(source, "writer-1", offset_seconds)
            with (shift_clock(source.data_directory, offset_seconds),
                  start_archiver(source, repository) as archiver):
                try:
                    yield
                    time.sleep(2)
                finally:
                    archiver.terminate()

        with boot_machine(0):
            connection = source.open_connection()
            connection.execute("CREATE TABLE invoices (id int); CREATE TABLE events (id int)")
            source.run_cli("backup", *location)
            connection.execute("INSERT INTO invoices SELECT generate_series(1, 100)")
            (restore_time,) = connection.execute("SELECT clock_timestamp()::text").fetchone()
            time.sleep(2)
            connection.execute("DELETE FROM invoices")
        with boot_machine(0 if options.control else -3600):
            source.open_connection().execute("INSERT INTO events VALUES (1)")
            time.sleep(3)
            print(source.run_cli("backup", *location, check=False).stdout)
        with boot_machine(0):
            pass
    arguments = [*location, "--to-time", restore_time]
    with restore_cluster(options, *arguments, check=False) as (target, result):
        print(result.stdout)
        target.load_dsns()
        (row_count,) = target.open_connection().execute("SELECT count(*) FROM invoices").fetchone()
    if row_count != 100:
        raise BugFound(f"expected 100 rows at {restore_time}, got {row_count} "
                       f"with exit code {result.returncode}")


run_reproduction(reproduce_bug)
