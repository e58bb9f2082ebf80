"""A drained node's disk of a discarded history makes intact nodes erase their replicas.

storage-1 and storage-4 are replaced and drained. Every directory then goes back to an earlier copy,
and a row is committed. storage-1 starts once with its discarded directory, whose log has later
epochs and more entries. --control does not start that directory.
"""
import argparse
import shutil
import signal
import subprocess
import time

from harness import BugFound, run_reproduction, start_cluster, wait_until


def reproduce_bug(options: argparse.Namespace) -> None:
    copy_directory = options.scratch_directory / "copy"
    discarded_directory = options.scratch_directory / "discarded"
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute("CREATE TABLE parcels (id integer)")
        cluster.run_cli("cluster", "stop")
        shutil.copytree(cluster.data_directory, copy_directory)
        for _ in range(3):
            cluster.run_cli("cluster", "stop")
            cluster.start_nodes()
            with cluster.open_connection() as connection:
                for _ in range(20):
                    connection.execute("INSERT INTO parcels VALUES (0)")
        for name in ["storage-7", "storage-8"]:
            cluster.run_cli("cluster", "add-node", "storage", "--zone", "a")
            wait_until(lambda: cluster.get_nodes()[name].get("replicas", 0) > 0, 60)
        for name in ["storage-4", "storage-1"]:
            cluster.run_cli("cluster", "drain", name)
        cluster.run_cli("cluster", "stop")
        cluster.data_directory.rename(discarded_directory)
        copy_directory.rename(cluster.data_directory)

        cluster.start_nodes()
        cluster.open_connection().execute("INSERT INTO parcels VALUES (1)")
        cluster.signal_nodes(signal.SIGKILL, "storage-1")
        wait_until(lambda: not cluster.get_nodes()["storage-1"]["pid"], 30)
        if not options.control:
            command = [options.quorate, "storage", "--name", "storage-1"]
            command += ["--cluster-file", discarded_directory / "cluster.toml"]
            command += ["--data-dir", discarded_directory / "storage-1"]
            with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
                time.sleep(3)
                process.kill()
        cluster.run_cli("cluster", "stop")
        for path in sorted(cluster.data_directory.rglob("*.log")):
            for line in path.read_text(errors="replace").splitlines():
                if "adopted membership version" in line and not line.endswith("version 1"):
                    raise BugFound(f"expected membership version 1, but {path.name} has: {line}")
        cluster.start_nodes()
        rows = cluster.open_connection().execute("SELECT id FROM parcels").fetchall()
        if rows != [(1,)]:
            raise BugFound(f"expected the rows [(1,)], actual {rows}")


run_reproduction(reproduce_bug)
