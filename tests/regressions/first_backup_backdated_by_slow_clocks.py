"""BAK1, BAK2: slow clocks of the storage nodes date the first backup before commits that it holds.

No writer runs during that backup. --control leaves the clocks unchanged.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster
from support.clock import shift_clock
from support.repository import restore_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    location = ["--repository", options.scratch_directory / "repository"]
    with start_cluster(options, "--writers", 1) as source:
        connection = source.open_connection()
        (early_time,) = connection.execute("SELECT clock_timestamp()::text").fetchone()
        connection.execute("CREATE TABLE events (id int)")
        source.run_cli("cluster", "stop")
        identity_file = source.data_directory / "writer-1" / "identity"
        identity_file.write_text("an invalid identity prevents the start")
        with shift_clock(options.scratch_directory, 0 if options.control else -3600):
            source.run_cli("cluster", "start", check=False)
        source.run_cli("backup", *location)
        source.run_cli("cluster", "stop")
        identity_file.unlink()
        source.start_nodes()
        source.run_cli("backup", *location)
    with restore_cluster(options, *location, "--to-time", early_time, check=False) as (_, result):
        if "no complete backup from before" not in result.stdout:
            raise BugFound(f"expected a refusal of {early_time}, got: {result.stdout}")


run_reproduction(reproduce_bug)
