"""SCH13, OPS13: `cluster verify --tables` never ends if its writer falls silent.

The writer is paused while it verifies a table, as when its machine hangs or loses power and so
sends no RST. The other writer is up. --control kills the writer instead, and the command then
repeats the table on the other one.
"""
import argparse
import os
import signal
import subprocess

from harness import BugFound, TriggerMissed, run_reproduction, start_cluster, wait_until

VERIFY_TIMEOUT_SECONDS = int(os.environ.get("VERIFY_TIMEOUT_SECONDS", 60))
ACTIVITY_QUERY = (
    "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' "
    "AND query LIKE 'SELECT unnest(quorate_verify_table%'"
)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        connections = [cluster.open_connection(index) for index in range(2)]
        connections[0].execute("CREATE TABLE parcels (id int PRIMARY KEY, label text UNIQUE)")
        connections[0].execute(
            "INSERT INTO parcels SELECT g, lpad(g::text, 9) FROM generate_series(1, 300000) g"
        )
        pids = [cluster.get_nodes()[f"writer-{number}"]["pid"] for number in (1, 2)]

        def signal_active_writer() -> bool:
            for connection, pid in zip(connections, pids):
                if connection.execute(ACTIVITY_QUERY).fetchone()[0]:
                    os.kill(pid, signal.SIGKILL if options.control else signal.SIGSTOP)
                    return True
            return False

        verification = subprocess.Popen(
            [options.quorate, "cluster", "verify", "--tables", "--data-dir", cluster.data_directory]
        )
        try:
            while not signal_active_writer():
                if exit_code := verification.poll():
                    raise RuntimeError(f"the command has exited with {exit_code} before the signal")
                if exit_code == 0:
                    raise TriggerMissed("the command has ended before the signal")
            if not wait_until(lambda: verification.poll() is not None, VERIFY_TIMEOUT_SECONDS):
                states = {
                    name: node["state"]
                    for name, node in cluster.get_nodes().items()
                    if node["role"] == "writer"
                }
                raise BugFound(
                    "expected the table to be verified on the other writer, but the "
                    f"command is waiting after {VERIFY_TIMEOUT_SECONDS} s: {states}"
                )
            if verification.returncode:
                raise BugFound(f"expected exit code 0, got {verification.returncode}")
        finally:
            verification.kill()


run_reproduction(reproduce_bug)
