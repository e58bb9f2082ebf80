"""Runs SeaweedFS on loopback, and gives this process's children its credentials."""
import argparse
import contextlib
import json
import os
import secrets
import shutil
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

from harness import wait_until

BUCKET = "backups"
# tools/install-packages puts it there.
INSTALLED_PROGRAM = Path(__file__).parents[3] / "build/conda/seaweedfs/bin/weed"


def is_listening(port: int) -> bool:
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


def create_objects(url_prefix: str, object_count: int) -> None:
    user = "{QUORATE_S3_ACCESS_KEY_ID}:{QUORATE_S3_SECRET_ACCESS_KEY}".format_map(os.environ)
    subprocess.run(
        ["curl", "--silent", "--show-error", "--fail", "--fail-early", "--request", "PUT",
         "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", user, "--data", "",
         "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD",
         "--cacert", os.environ["QUORATE_S3_CA_FILE"], f"{url_prefix}[1-{object_count}]"],
        check=True)


@contextlib.contextmanager
def start_s3_server(options: argparse.Namespace) -> Iterator[tuple[str, subprocess.Popen[bytes]]]:
    """Yields the URL of an empty bucket, and the server."""
    program = shutil.which("weed") or shutil.which(INSTALLED_PROGRAM)
    if not program:
        raise RuntimeError("SeaweedFS is not installed")
    directory = options.scratch_directory / "s3"
    directory.mkdir()
    key_id, secret = "quorate-test", secrets.token_hex(16)
    (directory / "identities.json").write_text(json.dumps({"identities": [{
        "name": "test", "credentials": [{"accessKey": key_id, "secretKey": secret}],
        "actions": ["Read", "Write", "List"]}]}))
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=s3", "-addext",
         "subjectAltName=IP:127.0.0.1", "-keyout", "key.pem", "-out", "certificate.pem"],
        cwd=directory, check=True, capture_output=True)
    os.environ.update(QUORATE_S3_ACCESS_KEY_ID=key_id, QUORATE_S3_SECRET_ACCESS_KEY=secret,
                      QUORATE_S3_CA_FILE=str(directory / "certificate.pem"), no_proxy="127.0.0.1")
    ports = {service: options.base_port + 210 + 2 * index
             for index, service in enumerate(["master", "volume", "filer", "s3"])}
    command = [
        program, "server", "-s3", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-dir=.",
        "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=64",
        "-volume.max=30", "-s3.port.iceberg=0", "-s3.config=identities.json",
        "-s3.key.file=key.pem", "-s3.cert.file=certificate.pem",
        "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"]
    for service, port in ports.items():
        command += [f"-{service}.port={port}", f"-{service}.port.grpc={port + 1}"]
    with open(directory / "server.log", "w") as log:
        server = subprocess.Popen(command, cwd=directory, stdout=log, stderr=log,
                                  env=os.environ | {"TMPDIR": str(directory)})
    try:
        if not wait_until(lambda: is_listening(ports["s3"]), 60):
            raise RuntimeError((directory / "server.log").read_text()[-2000:])
        subprocess.run(
            [program, "shell", f"-master=127.0.0.1:{ports['master']}.{ports['master'] + 1}"],
            input=f"s3.bucket.create -name {BUCKET}\n", text=True, cwd=directory, check=True,
            timeout=60, env=os.environ | {"TMPDIR": str(directory)})
        yield f"https://127.0.0.1:{ports['s3']}/{BUCKET}", server
    finally:
        server.kill()
        server.wait()
