"""BAK9: a backup that is resumed after a rollback of all disks keeps pages of discarded commits.

The archiver is paused from before the copy of the disks, so the archive lacks those commits and
passes the comparison of histories. --control deletes the unfinished backup before the next one.
"""
import argparse
import contextlib
import shutil
import signal
import subprocess
import time

from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.repository import restore_cluster, start_archiver


def reproduce_bug(options: argparse.Namespace) -> None:
    repository, disk_copy = (options.scratch_directory / name for name in ["repository", "copy"])
    location = ["--repository", repository]
    with contextlib.ExitStack() as stack:
        source = stack.enter_context(start_cluster(options, "--writers", 1, "--segments", 1))
        source.open_connection().execute(
            "CREATE TABLE filler AS SELECT md5(id::text) FROM generate_series(1, 400000) id"
        )
        source.open_connection().execute(
            "CREATE TABLE payments (origin text); CREATE TABLE counter AS SELECT 0 AS value"
        )
        archiver = start_archiver(source, repository)
        stack.callback(archiver.kill)
        wait_until((repository / "state").exists, 30)
        command = [options.quorate, "backup", "--data-dir", source.data_directory, *location]
        backup = subprocess.Popen([*command, "--node-mb-per-s", "1"])
        stack.callback(backup.kill)
        wait_until(lambda: any(repository.glob("backups/*/start")), 30)
        # This pause stands in for the duration of a large backup.
        backup.send_signal(signal.SIGSTOP)
        archiver.send_signal(signal.SIGSTOP)
        source.run_cli("cluster", "stop")
        shutil.copytree(source.data_directory, disk_copy)
        source.start_nodes()
        source.open_connection().execute("INSERT INTO payments VALUES ('discarded')")
        time.sleep(7)
        backup.send_signal(signal.SIGCONT)
        time.sleep(10)
        for process in [backup, archiver]:
            process.kill()
            process.wait()

        source.kill_nodes()
        shutil.rmtree(source.data_directory)
        disk_copy.rename(source.data_directory)
        source.start_nodes()
        connection = source.open_connection()
        for _ in range(100):
            connection.execute("UPDATE counter SET value = value + 1")
        if options.control:
            shutil.rmtree(repository / "backups")
        print(source.run_cli("backup", *location).stdout)
        expected = connection.execute("TABLE payments").fetchall()
    with restore_cluster(options, *location) as (target, _):
        actual = target.open_connection().execute("TABLE payments").fetchall()
    if actual != expected:
        raise BugFound(f"expected the payments {expected}, got {actual} with exit code 0")


run_reproduction(reproduce_bug)
