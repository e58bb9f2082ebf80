"""BAK4, BAK6: a backup fails only after 60 s without the archive, and an archiver keeps running.

Two transient replies of an S3 server:
- 503 SlowDown to the writes of page files, for 5 s. The client gives up after 3.1 s, and the backup
  fails.
- One 408 Request Timeout, as a load balancer sends it. The archiver exits.
"""
import argparse
import contextlib
import time

from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.mock_s3 import S3Server
from support.repository import start_archiver

THROTTLE_SECONDS = 5


def reproduce_bug(options: argparse.Namespace) -> None:
    server = S3Server(options.base_port + 210, {})
    failures = []
    request_times: list[float] = []

    def throttle_page_files(method: str, key: str) -> tuple[int, bytes] | None:
        if options.control or method != "PUT" or "/pages-" not in key:
            return None
        request_times.append(time.monotonic())
        is_throttled = request_times[-1] - request_times[0] < THROTTLE_SECONDS
        return (503, b"<Error><Code>SlowDown</Code></Error>") if is_throttled else None

    with contextlib.ExitStack() as cleanup:
        cluster = cleanup.enter_context(start_cluster(options, "--writers", 1, "--segments", 1))
        archiver = start_archiver(cluster, server.url)
        cleanup.callback(archiver.kill)
        if not wait_until(lambda: "state" in server.objects, 20):
            raise RuntimeError("the archiver has not started")

        server.inject_fault = throttle_page_files
        backup = cluster.run_cli("backup", "--repository", server.url, check=False)
        if backup.returncode:
            failures.append(f"expected a complete backup, got {backup.stdout.splitlines()[-1]!r}")

        replies = [] if options.control else [(408, b"<html>408 Request Time-out</html>")]
        server.inject_fault = lambda method, key: (
            replies.pop() if replies and (method, key) == ("PUT", "state") else None)
        if wait_until(lambda: archiver.poll() is not None, 6):
            failures.append(f"expected a running archiver, got exit code {archiver.returncode}")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
