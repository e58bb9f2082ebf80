"""Shifts the wall clock of a process with a preloaded library. SIGUSR2 adds another 5 s."""
import os
import signal
import subprocess
from contextlib import AbstractContextManager
from pathlib import Path
from unittest import mock

from harness import Cluster, wait_until

# A lower bound of the delay that follows a forward step (B8).
RELAY_SECONDS = 0.25
LIBRARY_SOURCE = """
#include <signal.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static _Atomic int offset_seconds = OFFSET_SECONDS;
static void step_clock(int signal_number) { offset_seconds += 5; }
__attribute__((constructor)) static void install_handler(void) { signal(SIGUSR2, step_clock); }
int clock_gettime(clockid_t clock_id, struct timespec* value) {
  const int result = syscall(SYS_clock_gettime, clock_id, value);
  if (result == 0 && clock_id == CLOCK_REALTIME) value->tv_sec += offset_seconds;
  return result;
}
"""


def shift_clock(directory: Path, offset_seconds: int) -> AbstractContextManager[object]:
    """Returns a context whose child processes have the offset. The library is in directory."""
    library = directory / f"clock_offset_{offset_seconds}.so"
    if not library.exists():
        command = ["cc", "-shared", "-fPIC", f"-DOFFSET_SECONDS={offset_seconds}", "-xc", "-"]
        subprocess.run([*command, "-o", library], input=LIBRARY_SOURCE, text=True, check=True)
    return mock.patch.dict(os.environ, LD_PRELOAD=str(library))


def restart_with_clock_offset(cluster: Cluster, name: str, offset_seconds: int) -> None:
    cluster.signal_nodes(signal.SIGKILL, name)
    wait_until(lambda: not cluster.get_nodes()[name]["pid"], 10)
    with shift_clock(cluster.data_directory, offset_seconds):
        cluster.start_nodes()
