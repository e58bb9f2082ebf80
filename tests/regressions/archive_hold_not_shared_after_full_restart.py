"""After a full restart, the nodes do not pass a stopped archiver's hold to replaced replicas.

The archive then has a gap after under a minute and under 1 MB of log. --control omits the restart.
"""
import argparse
import shutil
import signal
import time

from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until

TIMEOUT_SECONDS = 60
TRUNCATION_TIMEOUT_SECONDS = 8


def start_and_wait(cluster: Cluster) -> None:
    cluster.start_nodes()
    if not wait_until(
        lambda: all(node["state"] == "up" for node in cluster.get_nodes().values()), TIMEOUT_SECONDS
    ):
        raise RuntimeError(f"expected every node to be up within {TIMEOUT_SECONDS} s")


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    with start_cluster(options, "--writers", 1, "--segments", 4) as cluster:
        cluster.open_connection().execute("CREATE TABLE parcels (id int)")
        # The command archives for its own duration, and leaves a hold of 30 minutes.
        cluster.run_cli("backup", "--repository", repository)
        if not options.control:
            cluster.run_cli("cluster", "stop")
            start_and_wait(cluster)
        for name in [f"storage-{number}" for number in range(1, 7)]:
            with cluster.open_connection() as connection:
                for parcel_id in range(50):
                    connection.execute(f"INSERT INTO parcels VALUES ({parcel_id})")
            cluster.signal_nodes(signal.SIGTERM, name)
            wait_until(lambda: not cluster.get_nodes()[name]["pid"], TIMEOUT_SECONDS)
            shutil.rmtree(cluster.data_directory / name)
            start_and_wait(cluster)
            nodes = [node for node in cluster.get_nodes().values() if node["role"] == "storage"]
            print(f"log_bytes after {name}:", [node["metrics"]["log_bytes"] for node in nodes])
        time.sleep(TRUNCATION_TIMEOUT_SECONDS)
        output = cluster.run_cli("backup", "--repository", repository).stdout
        if "has a gap" in output:
            raise BugFound(f"expected an archive without a gap, got: {output}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
