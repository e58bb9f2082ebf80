"""BAK1 (known bug 6): a restore by time omits earlier commits if another writer's clock is ahead.

writer-2 runs with a preloaded library, built with `cc`, that adds 2 s to CLOCK_REALTIME of that
    process.
The time is taken from writer-1, and only commits of writer-1 are checked. --control adds 0 s.
"""
import argparse
import os
import signal
import subprocess
import time

from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.repository import restore_cluster

LIBRARY_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec* value) {
  const int result = syscall(SYS_clock_gettime, clock_id, value);
  if (result == 0 && clock_id == CLOCK_REALTIME) value->tv_sec += OFFSET_SECONDS;
  return result;
}
"""


def reproduce_bug(options: argparse.Namespace) -> None:
    repository, library = (
        options.scratch_directory / "repository",
        options.scratch_directory / "clock_offset.so",
    )
    subprocess.run(
        [
            "cc",
            "-shared",
            "-fPIC",
            f"-DOFFSET_SECONDS={0 if options.control else 2}",
            "-xc",
            "-",
            "-o",
            library,
        ],
        input=LIBRARY_SOURCE,
        text=True,
        check=True,
    )
    with start_cluster(options, "--writers", 2) as source:
        source.signal_nodes(signal.SIGKILL, "writer-2")
        wait_until(lambda: not source.get_nodes()["writer-2"]["pid"], 10)
        os.environ["LD_PRELOAD"] = str(library)
        source.start_nodes()
        del os.environ["LD_PRELOAD"]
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
