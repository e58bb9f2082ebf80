"""BAK6: one storage node whose disk hangs during a page backup stalls that backup.

The other five replicas of each segment are healthy, and the cluster commits. --control kills that
node instead, and the backup then completes in seconds. BACKUP_TIMEOUT_SECONDS can be overridden
by the environment variable of that name.
"""
import argparse
import os
import signal
import subprocess
import time

from harness import BugFound, run_reproduction, start_cluster, wait_until

BACKUP_TIMEOUT_SECONDS = int(os.environ.get("BACKUP_TIMEOUT_SECONDS", 150))


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    with start_cluster(options, "--writers", 1, "--segments", 2) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE EXTENSION pgcrypto")
        connection.execute("CREATE TABLE parcels (id serial PRIMARY KEY, label bytea)")
        for _ in range(70):
            connection.execute("INSERT INTO parcels (label) SELECT gen_random_bytes(1000) "
                               "FROM generate_series(1, 3000) g")
        # This waits until every replica has checkpointed, so that each is a source.
        cluster.run_cli("cluster", "verify")
        start_time = time.monotonic()
        backup = subprocess.Popen(
            [options.quorate, "backup", "--data-dir", cluster.data_directory,
             "--repository", repository, "--node-mb-per-s", "1"])
        try:
            if not wait_until(lambda: any(repository.glob("backups/*/start")), 30):
                raise RuntimeError("the backup has not started within 30 s")
            time.sleep(3)
            if options.control:
                cluster.signal_nodes(signal.SIGKILL, "storage-1")
            else:
                cluster.run_cli("cluster", "fault", "stall-disk", "storage-1")
            connection.execute("INSERT INTO parcels (label) VALUES ('the cluster commits')")
            if not wait_until(lambda: backup.poll() is not None, BACKUP_TIMEOUT_SECONDS):
                raise BugFound("expected a backup of 210 MB within about 45 s from five healthy "
                               f"replicas, but it is running after {BACKUP_TIMEOUT_SECONDS} s")
            print(f"the backup took {time.monotonic() - start_time:.1f} s")
            if backup.returncode:
                raise BugFound(f"expected exit code 0, got {backup.returncode}")
        finally:
            backup.kill()


run_reproduction(reproduce_bug)
