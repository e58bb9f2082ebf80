"""BAK1: a restore includes a later commit with exit code 0 if the clocks go back in a power loss.

All clocks are 25 s ahead until every node is killed. The power loss is simulated by reverting each
storage node's `writer-time` file by 4 s, as if its disk had stalled. --control keeps those files.
"""
import argparse
import time

from harness import BugFound, run_reproduction, start_cluster
from support.clock import shift_clock
from support.repository import restore_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    repository_option = ["--repository", options.scratch_directory / "repository"]
    with start_cluster(options, "--writers", 1) as source:
        source.run_cli("cluster", "stop")
        with shift_clock(options.scratch_directory, 25):
            source.start_nodes()
            source.open_connection().execute("CREATE TABLE events (id int)")
            source.run_cli("backup", *repository_option)
        time_files = source.data_directory.glob("storage-*/writer-time")
        durable_contents = {path: path.read_bytes() for path in time_files}
        time.sleep(4)
        (restore_time,) = source.open_connection().execute("SELECT clock_timestamp()").fetchone()
        source.kill_nodes()
        if not options.control:
            for path, contents in durable_contents.items():
                path.write_bytes(contents)
        source.start_nodes()
        time.sleep(max(restore_time.timestamp() - 3 - time.time(), 0))
        source.open_connection().execute("INSERT INTO events VALUES (1)")
        if time.time() >= restore_time.timestamp():
            raise RuntimeError(f"the INSERT did not commit before {restore_time}")
        time.sleep(5)
        source.run_cli("backup", *repository_option)
    arguments = [*repository_option, "--to-time", restore_time]
    with restore_cluster(options, *arguments, check=False) as (target, result):
        print(result.stdout)
        if result.returncode:
            if "is ambiguous" not in result.stdout:
                raise RuntimeError(result.stdout)
        elif target.open_connection().execute("SELECT id FROM events").fetchall():
            raise BugFound(f"expected 0 rows at {restore_time}, got 1 with exit code 0")


run_reproduction(reproduce_bug)
