"""`force-restart` succeeds on both sides of a partition.

After a full stop, one side has the disks of storage-1 to storage-4. The other has those of
storage-5 and storage-6, and starts storage-3 and storage-4 with empty directories. The sides have
the same cluster file except for the ports, which separates them. Both are forced, and both
acknowledge an insert of the same primary key. --control starts no empty nodes.

Depends on timing.
"""
import argparse
import re
import shutil
import subprocess
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until

PORT_OFFSET = 100


def try_insert(cluster: Cluster) -> bool:
    try:
        with cluster.open_connection(connect_timeout=3) as connection:
            connection.execute("INSERT INTO parcels VALUES (1)")
        return True
    except psycopg.Error:
        return False


def force_side(
    cluster: Cluster, node_numbers: list[int], processes: list[subprocess.Popen[bytes]]
) -> bool:
    """Returns whether the side acknowledged the insert. Appends the started nodes to processes."""
    for name in ["writer-1", *(f"storage-{number}" for number in node_numbers)]:
        processes.append(
            subprocess.Popen(
                [
                    cluster.quorate,
                    name.split("-")[0],
                    "--name",
                    name,
                    "--data-dir",
                    cluster.data_directory / name,
                    "--cluster-file",
                    cluster.data_directory / "cluster.toml",
                ],
                stderr=subprocess.DEVNULL,
            )
        )
    wait_until(
        lambda: all(
            cluster.get_nodes()[f"storage-{number}"]["restart_waits_for"] for number in node_numbers
        ),
        20,
    )
    time.sleep(1)
    excluded_names = ",".join(
        f"storage-{number}" for number in range(1, 7) if number not in node_numbers
    )
    result = cluster.run_cli(
        "cluster", "force-restart", "--without", excluded_names, "--accept-data-loss", check=False
    )
    print(result.stdout.splitlines()[-1])
    cluster.load_dsns()
    return result.returncode == 0 and wait_until(lambda: try_insert(cluster), 20)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as first_side:
        first_side.open_connection().execute("CREATE TABLE parcels (id integer PRIMARY KEY)")
        first_side.run_cli("cluster", "stop")
        second_side = Cluster(
            options.quorate, options.scratch_directory / "second", options.base_port + PORT_OFFSET
        )
        second_side.data_directory.mkdir()
        cluster_file = second_side.data_directory / "cluster.toml"
        cluster_file.touch(mode=0o600)
        cluster_file.write_text(
            re.sub(
                r"(?<=127\.0\.0\.1:)\d+",
                lambda port: str(int(port[0]) + PORT_OFFSET),
                (first_side.data_directory / "cluster.toml").read_text(),
            )
        )
        for name in ("storage-5", "storage-6"):
            shutil.move(first_side.data_directory / name, second_side.data_directory / name)

        processes: list[subprocess.Popen[bytes]] = []
        try:
            has_first_committed = force_side(first_side, [1, 2, 3, 4], processes)
            has_second_committed = force_side(
                second_side, [5, 6] if options.control else [3, 4, 5, 6], processes
            )
            if has_first_committed and has_second_committed:
                raise BugFound(
                    "expected at most one side to acknowledge primary key 1, but both did"
                )
        finally:
            for process in processes:
                process.kill()
                process.wait()


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
