"""BAK4, BAK16: an S3 server is used or refused, and an archiver waits only for another archiver.

Some Ceph RGW releases, and services based on them, answer 412 to an If-Match with a quoted ETag,
even if it matches. The only archiver then logs that another process is archiving, and waits
forever. A backup blames another process too.
"""
import argparse
import contextlib

from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.mock_s3 import S3Handler, S3Server
from support.repository import start_archiver

TIMEOUT_SECONDS = 30


class UnquotedEtagHandler(S3Handler):
    def execute_request(
        self, key: str, query: str, contents: bytes, etag: str | None
    ) -> tuple[int, bytes]:
        return super().execute_request(key, query, contents, etag and etag.strip('"'))


def reproduce_bug(options: argparse.Namespace) -> None:
    server = S3Server(options.base_port + 210, {})
    if not options.control:
        server.RequestHandlerClass = UnquotedEtagHandler
    with contextlib.ExitStack() as cleanup:
        cluster = cleanup.enter_context(start_cluster(options, "--writers", 1, "--segments", 1))
        archiver = start_archiver(cluster, server.url)
        cleanup.callback(archiver.kill)
        if not wait_until(
                lambda: "state" in server.objects or archiver.poll() is not None, TIMEOUT_SECONDS):
            backup = cluster.run_cli("backup", "--repository", server.url, check=False)
            raise BugFound(
                f"expected an archive or a refusal, got neither within {TIMEOUT_SECONDS} s. A "
                f"backup gives {backup.stdout.strip()!r}")


run_reproduction(reproduce_bug)
