"""BAK7: `restore --verify-only` exited with 0 if invalid redo lay beyond its memory limit.

The fixture is that of unbuildable_page_blocks_restore.py. The command runs with a preloaded
library, built with `cc`, in which `sysconf` reports 1 MiB of memory. --control omits the library.
"""
import argparse
import os
import subprocess

from harness import BugFound, run_reproduction
from support.fixtures import extract_fixture
from unbuildable_page_blocks_restore import TIME_AFTER_REDO, TIME_BEFORE_REDO

LIBRARY_SOURCE = """
#include <unistd.h>
long __sysconf(int name);
long sysconf(int name) {
  return name == _SC_PHYS_PAGES ? (1 << 20) / __sysconf(_SC_PAGESIZE) : __sysconf(name);
}
"""


def reproduce_bug(options: argparse.Namespace) -> None:
    extract_fixture("ac15da91/invalid_redo_repository.tar.xz", options.scratch_directory)
    library = options.scratch_directory / "memory.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=LIBRARY_SOURCE,
                   text=True, check=True)
    environment = None if options.control else {**os.environ, "LD_PRELOAD": str(library)}
    for restore_time, exit_code, message in [(TIME_AFTER_REDO, 1, "redo does not apply"),
                                             (TIME_BEFORE_REDO, 0, "redo applies")]:
        result = subprocess.run(
            [options.quorate, "restore", "--verify-only", "--to-time", restore_time,
             "--repository", options.scratch_directory / "repository"],
            stderr=subprocess.PIPE, text=True, env=environment)
        if result.returncode != exit_code or message not in result.stderr:
            raise BugFound(f"expected exit code {exit_code} and {message!r} at {restore_time}, "
                           f"actual {result.returncode}: {result.stderr}")


run_reproduction(reproduce_bug)
