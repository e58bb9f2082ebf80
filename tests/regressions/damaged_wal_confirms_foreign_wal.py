"""DUR1: at an upgrade, a damaged WAL counts as a holder of a foreign WAL's entries.

storage-2 has the `wal/` of another cluster, and storage-3 has one changed bit in its own. Once
storage-2 is emptied, the cluster must have its own data. --control omits the changed bit.
"""
import argparse
import contextlib
import shutil
import subprocess

from harness import BugFound, Cluster, run_reproduction
from support.fixtures import FIXTURE_DIRECTORY, extract_cluster, extract_fixture

BLOCK_BYTES = 4096


def try_start(cluster: Cluster) -> bool:
    with contextlib.suppress(subprocess.TimeoutExpired):
        result = cluster.run_cli("cluster", "start", check=False, timeout=30)
        print(result.stdout)
        return result.returncode == 0
    return False


def damage_wal(cluster: Cluster, name: str) -> None:
    for path in cluster.data_directory.glob(f"{name}/wal/wal-*"):
        contents = bytearray(path.read_bytes())
        frame_offsets = [offset for offset in range(0, len(contents), BLOCK_BYTES)
                         if contents[offset + 16:offset + 24] == contents[16:24] != bytes(8)]
        if len(frame_offsets) > 8:
            contents[frame_offsets[-4] + 34] ^= 1
            path.write_bytes(contents)
            return
    raise RuntimeError(f"{name} has no WAL file with over 8 frames")


def reproduce_bug(options: argparse.Namespace) -> None:
    with extract_cluster(options, "0.1.0/cluster.tar.xz") as cluster:
        node_directory = cluster.data_directory / "storage-2"
        shutil.rmtree(node_directory / "wal")
        extract_fixture("9e4685c/cluster.tar.xz", cluster.data_directory, "storage-2/wal")
        if not options.control:
            damage_wal(cluster, "storage-3")
        try_start(cluster)
        cluster.run_cli("cluster", "stop")
        shutil.rmtree(node_directory)
        if not try_start(cluster):
            print(cluster.run_cli("cluster", "status", check=False).stdout)
            raise BugFound("expected the cluster to start from its four intact disks")
        cluster.load_dsns()
        command = ["psql", cluster.dsns[0], "-XqAt", "--file", FIXTURE_DIRECTORY / "queries.sql"]
        actual = subprocess.run(command, capture_output=True, text=True)
        if actual.stdout != (FIXTURE_DIRECTORY / "0.1.0" / "queries.out").read_text():
            raise BugFound(f"expected the results of queries.out, got: {actual.stdout[:500]}"
                           f"{actual.stderr[:500]}")


run_reproduction(reproduce_bug)
