"""OPS5: a writer whose binary was replaced on disk exits at a forced restart instead of restarting
itself.

A package upgrade renames a new file over the binary while the nodes run. The writer then executes
the path "... (deleted)". --control leaves the binary in place.
"""
import argparse
import shutil
import signal

from harness import BugFound, run_reproduction, start_cluster, wait_until

STORAGE_NODES = [f"storage-{number}" for number in range(1, 7)]
READY_TIMEOUT_SECONDS = 15


def reproduce_bug(options: argparse.Namespace) -> None:
    options.quorate = shutil.copy(options.quorate, str(options.scratch_directory / "quorate"))
    with start_cluster(options, "--writers", 1, "--writer-threads", 1) as cluster:
        cluster.open_connection().execute("CREATE TABLE parcels AS SELECT 1 AS id")
        if not options.control:
            shutil.move(shutil.copy(options.quorate, options.quorate + ".new"), options.quorate)
        cluster.run_cli("cluster", "verify")  # Every replica has received the commit afterwards.
        cluster.signal_nodes(signal.SIGKILL, *STORAGE_NODES)
        wait_until(lambda: not any(cluster.get_nodes()[name]["pid"] for name in STORAGE_NODES), 10)
        for name in STORAGE_NODES[:4]:
            shutil.rmtree(cluster.data_directory / name)
        cluster.run_cli("cluster", "start", check=False)
        cluster.run_cli("cluster", "force-restart", "--accept-data-loss")
        if not wait_until(
            lambda: cluster.get_nodes()["writer-1"]["state"] == "up", READY_TIMEOUT_SECONDS
        ):
            last_line = (
                (cluster.data_directory / "logs" / "writer-1.log").read_text().splitlines()[-1]
            )
            raise BugFound(
                f"expected writer-1 to restart; it is `{cluster.get_nodes()['writer-1']['state']}`:"
                f" {last_line}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
