"""BAK11, BAK12: `quorate backup --output F >&- 2>&-` exits with 0 and leaves an unrestorable file.

The backup must last over 1 s to print a progress line, so the script pauses it.
--control redirects both streams to /dev/null instead of closing them.
"""
import argparse
import signal
import subprocess
import time

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    backup_file = options.scratch_directory / "backup"
    redirection = ">/dev/null 2>&1" if options.control else ">&- 2>&-"
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute(
            "CREATE TABLE parcels AS SELECT id, now() FROM generate_series(1, 1000000) id")
        process = subprocess.Popen(
            ["sh", "-c", f'exec "$@" {redirection}', "sh", options.quorate, "backup", "--data-dir",
             cluster.data_directory, "--output", backup_file], stdin=subprocess.DEVNULL)
        while process.poll() is None:
            time.sleep(0.05)
            process.send_signal(signal.SIGSTOP)
            time.sleep(1)
            process.send_signal(signal.SIGCONT)
        if process.returncode:
            raise RuntimeError(f"the backup exited with {process.returncode}")
    result = subprocess.run([options.quorate, "restore", "--input", backup_file, "--verify-only"],
                            capture_output=True, text=True, timeout=60)
    if result.returncode:
        raise BugFound(f"expected a valid backup after exit code 0, got: {result.stderr.strip()}; "
                       f"the file starts with {backup_file.read_bytes()[:60]!r}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
