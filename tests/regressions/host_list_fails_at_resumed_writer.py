"""libpq does not reach the second host of its list if the first writer closes its listener (CLI2,
CLI3).

Case 1: writer-1 is paused for 1.6 s, less than connect_timeout. When it resumes,
it closes its listening socket, which resets every connection that its kernel has accepted.
Case 2: writer-1 gets SIGTERM, and ends connections in their startup with 57P01.

libpq tries its next host only after a refusal, a timeout or 57P03. writer-2 is healthy throughout.
--control pauses for 0.3 s and omits the SIGTERM.
"""
import argparse
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BugFound, run_reproduction, start_cluster
from psycopg import pq
from psycopg.conninfo import conninfo_to_dict, make_conninfo

CLIENT_COUNT = 8


def try_connect(dsn: str) -> list[str]:
    """Returns the error message, if any."""
    connection = pq.PGconn.connect(dsn.encode())
    is_open = connection.status == pq.ConnStatus.OK
    errors = [] if is_open else [connection.error_message.decode().splitlines()[0]]
    connection.finish()
    return errors


def connect_repeatedly(dsn: str) -> list[str]:
    deadline = time.monotonic() + 1.5
    errors = []
    while time.monotonic() < deadline:
        errors += try_connect(dsn)
    return errors


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster, ThreadPoolExecutor(
        CLIENT_COUNT
    ) as pool:
        ports = ",".join(conninfo_to_dict(dsn)["port"] for dsn in cluster.dsns)
        dsn = make_conninfo(
            cluster.dsns[0], host="127.0.0.1,127.0.0.1", port=ports, connect_timeout=3
        )
        process_id = cluster.get_nodes()["writer-1"]["pid"]

        os.kill(process_id, signal.SIGSTOP)
        results = pool.map(try_connect, [dsn] * CLIENT_COUNT)
        time.sleep(0.3 if options.control else 1.6)
        os.kill(process_id, signal.SIGCONT)
        errors_by_case = {"pause": sum(results, [])}

        time.sleep(1)
        results = pool.map(connect_repeatedly, [dsn] * CLIENT_COUNT)
        time.sleep(0.5)
        if not options.control:
            os.kill(process_id, signal.SIGTERM)
        errors_by_case["SIGTERM"] = sum(results, [])
    failures = [
        f"failed connections at the {case}: expected 0, actual {len(errors)} ({errors[0]})"
        for case, errors in errors_by_case.items()
        if errors
    ]
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
