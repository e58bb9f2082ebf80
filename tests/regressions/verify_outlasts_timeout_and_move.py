"""`cluster verify` keeps its snapshot under an idle timeout, and follows a replica that moves.

A stalled disk makes the command wait in its first segment, where it is paused during a drain.
--control stores no timeout and drains no node.
"""
import argparse
import signal
import subprocess
import time

from harness import BugFound, run_reproduction, start_cluster, wait_until

COUNT_IDLE_TRANSACTIONS = "SELECT count(*) FROM pg_stat_activity WHERE state LIKE 'idle in%'"


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1, "--storage-nodes", 7) as cluster:
        connection = cluster.open_connection()
        cluster.run_cli("cluster", "fault", "stall-disk", "storage-2")
        connection.execute("CREATE TABLE parcels AS SELECT 1 AS id")
        if not options.control:
            connection.execute(
                "ALTER DATABASE quorate SET idle_in_transaction_session_timeout = '1s'")
        verification = subprocess.Popen(
            [options.quorate, "cluster", "verify", "--data-dir", cluster.data_directory],
            stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        try:
            wait_until(lambda: connection.execute(COUNT_IDLE_TRANSACTIONS).fetchone() == (1,), 20)
            time.sleep(2)
            verification.send_signal(signal.SIGSTOP)
            if connection.execute(COUNT_IDLE_TRANSACTIONS).fetchone() != (1,):
                failures.append("the transaction that pins the snapshot has ended")
            cluster.run_cli("cluster", "fault", "heal")
            if not options.control:
                cluster.run_cli("cluster", "drain", "storage-4")
            verification.send_signal(signal.SIGCONT)
            _, error_text = verification.communicate(timeout=120)
            if verification.returncode:
                failures.append(error_text)
        finally:
            verification.kill()
    if failures:
        raise BugFound(f"expected a successful verification, got: {failures}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
