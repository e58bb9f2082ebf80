"""`cluster verify` fails if a node stalls for a few seconds, less than its timeout for a call.

storage-7 holds no segment, so only the status queries reach it. --control omits the pause.
"""
import argparse
import signal
import threading

from harness import BugFound, run_reproduction, start_cluster

PAUSES = [("storage-7", 3.5, []), ("writer-1", 2, ["--tables"])]


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1, "--storage-nodes", 7, "--segments", 1) as cluster:
        for name, seconds, arguments in PAUSES:
            timer = threading.Timer(seconds, cluster.signal_nodes, (signal.SIGCONT, name))
            if not options.control:
                cluster.signal_nodes(signal.SIGSTOP, name)
            timer.start()
            result = cluster.run_cli("cluster", "verify", *arguments, check=False)
            timer.join()
            if result.returncode != 0:
                failures.append(f"{name} paused: {result.stdout!r}")
    if failures:
        raise BugFound(f"expected exit code 0, got {failures}")


run_reproduction(reproduce_bug)
