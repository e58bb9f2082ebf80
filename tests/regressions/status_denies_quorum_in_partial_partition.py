"""`cluster status` prints "no write quorum" while both writers commit.

Each writer is cut off from the storage nodes of another zone. --control cuts no link.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster, wait_until

CUT_LINKS = {"writer-1": "storage-1,storage-4", "writer-2": "storage-2,storage-5"}


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--writer-threads", 1) as cluster:
        for writer, peers in () if options.control else CUT_LINKS.items():
            cluster.run_cli("cluster", "fault", "partition", writer, "--peers", peers)
        expected_summary = f"with {6 if options.control else 2} of 6 replicas up"

        def check_status() -> bool:
            status = cluster.run_cli("cluster", "status", check=False).stdout
            states = [line.split()[4] for line in status.splitlines() if line.startswith("writer-")]
            if expected_summary not in status or states != ["up", "up"]:
                return False
            if "no write quorum" in status:
                raise BugFound(f"expected a write quorum, because both writers are up:\n{status}")
            return True

        if not wait_until(check_status, 30):
            raise RuntimeError(f"expected two writers and segments {expected_summary} in 30 s")


run_reproduction(reproduce_bug)
