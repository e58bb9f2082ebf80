"""Shifts the wall clock of one node with a preloaded library."""
import os
import signal
import subprocess
from unittest import mock

from harness import Cluster, wait_until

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


def restart_with_clock_offset(cluster: Cluster, name: str, offset_seconds: int) -> None:
    library = cluster.data_directory / f"clock_offset_{name}.so"
    command = ["cc", "-shared", "-fPIC", f"-DOFFSET_SECONDS={offset_seconds}", "-xc", "-"]
    subprocess.run([*command, "-o", library], input=LIBRARY_SOURCE, text=True, check=True)
    cluster.signal_nodes(signal.SIGKILL, name)
    wait_until(lambda: not cluster.get_nodes()[name]["pid"], 10)
    with mock.patch.dict(os.environ, LD_PRELOAD=str(library)):
        cluster.start_nodes()
