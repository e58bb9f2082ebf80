"""A wiped node whose zone is edited in the cluster file keeps the replicas of its old zone.

Zone b would then have three replicas of some groups. The node must exit with both zones in its
message, and start once the message's remedy is applied. --control does not edit the zone.
"""
import argparse
import re
import shutil

from harness import BugFound, run_reproduction, start_cluster, wait_until

EXPECTED_MESSAGE = "has storage-1 in zone b, but the membership has it in zone a"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--storage-nodes", 7) as cluster:
        cluster.run_cli("cluster", "stop")
        shutil.rmtree(cluster.data_directory / "storage-1")
        if not options.control:
            cluster_file = cluster.data_directory / "cluster.toml"
            original_text = cluster_file.read_text()
            cluster_file.write_text(re.sub(
                r"""(name = ["']storage-1["'][^\[]*?zone = ["'])a""", r"\1b", original_text))
            cluster.run_cli("cluster", "start", check=False)
            has_exited = wait_until(lambda: not cluster.get_nodes()["storage-1"]["pid"], 20)
            log = (cluster.data_directory / "logs/storage-1.log").read_text()
            if not has_exited or EXPECTED_MESSAGE not in log.splitlines()[-1]:
                raise BugFound(f"expected an exit with {EXPECTED_MESSAGE!r}, got the log {log!r}")
            cluster_file.write_text(original_text)
            (cluster.data_directory / "storage-1/identity").unlink()
        cluster.start_nodes()
        if not wait_until(lambda: cluster.get_nodes()["storage-1"]["state"] == "up", 60):
            raise BugFound("expected storage-1 to be up in its original zone within 60 s")


run_reproduction(reproduce_bug)
