"""A logical backup fails if the first writer refuses the session, although another accepts it.

--control names the writers in the other order.
"""
import argparse
import subprocess

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        dsns = [f"--dsn={cluster.dsns[0]} dbname=missing", f"--dsn={cluster.dsns[1]}"]
        if options.control:
            dsns.reverse()
        path = options.scratch_directory / "database.backup"
        command = [options.quorate, "backup", "--output", path, *dsns]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0 or not path.exists():
            raise BugFound(f"expected a backup, got: {result.stderr.strip()}")


run_reproduction(reproduce_bug)
