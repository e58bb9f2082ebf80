"""BAK5: a lag of over 5 s gives an error every 10 s, and 503 on the archiver's /ready.

The S3 server accepts connections but stops answering. The archiver's event loop then blocks in
libcurl for six timeouts of 15 s: /ready and /metrics do not answer, and no error is logged.
With --control, the server answers 403 to the archiver's reads of the manifest instead.
"""
import argparse
import contextlib
import subprocess
import time
import urllib.error
import urllib.request

from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.mock_s3 import S3Server

STALL_SECONDS = 20
PROBE_TIMEOUT_SECONDS = 10


def get_status(port: int, path: str) -> int | str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return opener.open(f"http://127.0.0.1:{port}{path}", timeout=PROBE_TIMEOUT_SECONDS).status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError as error:
        return str(error)


def reproduce_bug(options: argparse.Namespace) -> None:
    server = S3Server(options.base_port + 210, {})
    metrics_port = options.base_port + 220
    log_path = options.scratch_directory / "archiver.log"
    with contextlib.ExitStack() as cleanup:
        cluster = cleanup.enter_context(start_cluster(options, "--writers", 1, "--segments", 1))
        cluster.run_cli("backup", "--repository", server.url)
        log = cleanup.enter_context(log_path.open("w"))
        archiver = subprocess.Popen(
            [options.quorate, "archive", "--data-dir", cluster.data_directory, "--repository",
             server.url, "--metrics-listen", f"127.0.0.1:{metrics_port}"], stdout=log, stderr=log)
        cleanup.callback(archiver.kill)
        if not wait_until(lambda: "up to date" in log_path.read_text(), 20):
            raise RuntimeError(f"the archiver is not ready: {log_path.read_text()}")

        log_offset = len(log_path.read_text())
        if options.control:
            server.inject_fault = lambda _, key: (403, b"") if key.endswith("manifest") else None
        else:
            server.inject_fault = lambda *_: time.sleep(300)
        time.sleep(STALL_SECONDS)
        actual = {path: get_status(metrics_port, path) for path in ("/ready", "/metrics")}
        actual["has_logged_error"] = "error" in log_path.read_text()[log_offset:].lower()
        expected = {"/ready": 503, "/metrics": 200, "has_logged_error": True}
        if actual != expected:
            raise BugFound(f"expected {expected} after {STALL_SECONDS} s, got {actual}")


run_reproduction(reproduce_bug)
