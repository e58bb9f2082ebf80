"""Damage in the last WAL frame of four replicas silently loses an acknowledged commit.

Zone c is down when a row is committed, and then every node is killed. One byte of that row
changes in each of the four WALs that hold it.

Expected: the row exists, or the cluster refuses to start. --control damages three WALs.
"""
import argparse
import os
import signal
import time

from harness import BugFound, run_reproduction, start_cluster

LABEL = "acknowledged-parcel"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--cache-mb", 32) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE parcels (label text)")
        nodes = cluster.get_nodes()
        for name in [name for name, node in nodes.items() if node["zone"] == "c"]:
            os.kill(nodes.pop(name)["pid"], signal.SIGKILL)
        time.sleep(1)
        connection.execute(f"INSERT INTO parcels VALUES ('{LABEL}')")
        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            for node in nodes.values():
                os.kill(node["pid"], signal_number)
        time.sleep(1)
        paths = [path for path in cluster.data_directory.glob("storage-*/wal/wal-*")
                 if LABEL.encode() in path.read_bytes()]
        for path in paths[:3 if options.control else 4]:
            path.write_bytes(path.read_bytes().replace(LABEL.encode(), LABEL.capitalize().encode()))
        if cluster.run_cli("cluster", "start", check=False).returncode and not options.control:
            return
        rows = cluster.open_connection().execute("SELECT label FROM parcels").fetchall()
        if rows != [(LABEL,)]:
            raise BugFound(f"the cluster started; expected [('{LABEL}',)], actual {rows}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
