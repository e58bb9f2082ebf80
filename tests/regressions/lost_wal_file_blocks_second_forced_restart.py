"""After a forced restart without a zone, one lost WAL file makes the next one refuse.

Zone c is lost, and the other four nodes continue by force-restart. They are killed, and storage-1
loses its newest WAL file (an unreadable block has the same effect). Three disks are intact.

Expected: a second force-restart brings the cluster back. --control keeps the file.
"""
import argparse
import contextlib
import subprocess
from collections.abc import Iterator

from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until

SURVIVORS = ["storage-1", "storage-2", "storage-4", "storage-5"]
FORCE_RESTART = "cluster force-restart --without storage-3,storage-6 --accept-data-loss".split()


@contextlib.contextmanager
def run_survivors(cluster: Cluster) -> Iterator[None]:
    directory = cluster.data_directory
    processes = [subprocess.Popen(
        [cluster.quorate, "storage", "--name", name, "--cluster-file", directory / "cluster.toml",
         "--data-dir", directory / name], stderr=subprocess.DEVNULL) for name in SURVIVORS]
    try:
        if not wait_until(lambda: all("restart waits" in cluster.get_nodes()[name]["detail"]
                                      for name in SURVIVORS), 30):
            raise RuntimeError(f"{SURVIVORS} do not wait for the lost zone after 30 s")
        yield
    finally:
        for process in processes:
            process.kill()
            process.wait()


def force_restart(cluster: Cluster) -> None:
    """Repeats the command, which refuses until the nodes have connected to each other."""

    def try_restart() -> bool:
        result = cluster.run_cli(*FORCE_RESTART, check=False)
        if "different histories" in result.stdout:
            raise BugFound(f"expected a restart from three intact disks, got: {result.stdout}")
        return result.returncode == 0

    if not wait_until(try_restart, 30):
        cluster.run_cli(*FORCE_RESTART)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--writer-threads", 1) as cluster:
        cluster.open_connection().execute("CREATE TABLE parcels (id int)")
        cluster.kill_nodes()
        with run_survivors(cluster):
            force_restart(cluster)
        if not options.control:
            paths = (cluster.data_directory / "storage-1" / "wal").glob("wal*")
            max(paths, key=lambda path: path.stat().st_mtime).unlink()
        with run_survivors(cluster):
            force_restart(cluster)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
