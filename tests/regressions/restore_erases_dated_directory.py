"""BAK3, OPS22: a node that awaits a restore erases a repository with a dated name behind pages/.

`pages/` of storage-1 is a symbolic link to a disk that also holds the backup repository.
Trigger: the repository's name is `wal-2027-01`. The control names it `repository`.
"""
import argparse
import subprocess
import time

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    disk_path = options.scratch_directory / "large-disk"
    repository = disk_path / ("repository" if options.control else "wal-2027-01")
    disk_path.mkdir()
    with start_cluster(options, "--writers", 1, "--segments", 1) as cluster:
        cluster.open_connection().execute("CREATE TABLE parcels AS SELECT generate_series(1, 1000)")
        cluster.run_cli("backup", "--repository", repository)
        cluster.run_cli("cluster", "stop")
        node_path = options.scratch_directory / "new-storage-1"
        subprocess.run([options.quorate, "create-volume", "--for-restore", "--data-dir", node_path],
                       check=True)
        (node_path / "pages").symlink_to(disk_path)
        with subprocess.Popen([options.quorate, "storage", "--name", "storage-1", "--data-dir",
                               node_path, "--cluster-file",
                               cluster.data_directory / "cluster.toml"]) as node:
            time.sleep(3)
            node.kill()
    result = subprocess.run([options.quorate, "restore", "--verify-only", "--repository",
                             repository], capture_output=True, text=True)
    if result.returncode:
        raise BugFound(f"expected an intact repository, got {result.stderr.strip()!r}. "
                       f"Its directory exists: {repository.exists()}")


run_reproduction(reproduce_bug)
