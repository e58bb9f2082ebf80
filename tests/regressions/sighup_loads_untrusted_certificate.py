"""SEC5: SIGHUP replaces a working certificate with one that `ca.crt` did not issue.

The writer logs "reloaded the certificates". Every new client, node and cluster command then rejects
it, while /ready still answers 200. --control copies only the other key, which the writer refuses.
"""
import argparse
import shutil
import signal
import subprocess

import psycopg
from harness import BugFound, run_reproduction, start_cluster, wait_until


def reproduce_bug(options: argparse.Namespace) -> None:
    other_directory = options.scratch_directory / "other"
    subprocess.run(
        [
            options.quorate,
            "cluster",
            "init",
            "--output-dir",
            other_directory,
            "--writers",
            "127.0.0.1",
            "--storage-nodes",
            ",".join(["127.0.0.1"] * 6),
            "--base-port",
            str(options.base_port + 100),
        ],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    with start_cluster(options, "--writers", 1, "--tls") as cluster:
        for file_name in ["writer-1.key"] if options.control else ["writer-1.key", "writer-1.crt"]:
            shutil.copy(other_directory / "tls" / file_name, cluster.data_directory / "tls")
        cluster.signal_nodes(signal.SIGHUP, "writer-1")
        log_file = cluster.data_directory / "logs" / "writer-1.log"
        if not wait_until(lambda: "SIGHUP" in log_file.read_text(), 10):
            raise RuntimeError("writer-1 has not logged SIGHUP after 10 s")
        try:
            cluster.open_connection().close()
        except psycopg.OperationalError as error:
            raise BugFound(
                f"expected the previous certificate to stay in use, got: {error}; `cluster status` "
                f"shows writer-1 as {cluster.get_nodes()['writer-1']['state']}"
            ) from error


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
