"""BAK3, BAK7, OPS15: one unreadable index page of release 0.4.0 makes archived times unrestorable.

The fixture is a repository that release 0.4.0 wrote: a full backup, and the
archive of a run of regressions/reload_commits_stale_spilled_page.py, which left redo that does not
apply to the root of an index. Every row is intact, and REINDEX repairs a running cluster.
`repository status` listed the times after that redo, and `restore --verify-only` accepted them, but
the restore exited with 1 at its last step and left no cluster. --control restores to a time before
that redo.
"""
import argparse
import subprocess

from harness import BugFound, run_reproduction
from support.fixtures import extract_fixture
from support.repository import restore_cluster

TIME_BEFORE_REDO = "2027-01-10 09:58:22+00"
TIME_AFTER_REDO = "2027-01-10 09:58:41+00"
SCAN_COUNT = 8000


def reproduce_bug(options: argparse.Namespace) -> None:
    extract_fixture("ac15da91/invalid_redo_repository.tar.xz", options.scratch_directory)
    restore_time = TIME_BEFORE_REDO if options.control else TIME_AFTER_REDO
    arguments = ["--repository", options.scratch_directory / "repository"]
    arguments += ["--to-time", restore_time]
    check = subprocess.run([options.quorate, "restore", "--verify-only", *arguments],
                           stderr=subprocess.PIPE, text=True)
    expected = (0, "redo applies") if options.control else (1, "redo does not apply")
    if check.returncode != expected[0] or expected[1] not in check.stderr:
        raise BugFound(f"expected {expected} of --verify-only, got exit code {check.returncode}:"
                       f" {check.stderr}")
    with restore_cluster(options, *arguments, check=False) as (target, result):
        if not any(node["state"] == "up" for node in target.get_nodes().values()):
            raise BugFound(
                f"expected a cluster with the intact tables, got exit code {result.returncode}"
                f" and no node: {result.stdout.splitlines()[-1]}"
            )
        if not options.control and (result.returncode != 1 or "REINDEX" not in result.stdout):
            raise BugFound(f"expected exit code 1 and the repair, got {result.stdout}")
        target.load_dsns()
        row_count = target.open_connection().execute("SELECT count(*) FROM scans").fetchone()[0]
        if row_count != SCAN_COUNT:
            raise BugFound(f"expected {SCAN_COUNT} rows in scans, got {row_count}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
