"""OPS10, CLI7: a writer whose certificate or ca.crt has expired answers 200 at /ready.

Each of the two in turn expires 8 s after its creation. --control makes that one hour.
"""
import argparse
import signal
import subprocess
import time
import tomllib
from http.client import HTTPConnection
from pathlib import Path

from harness import BugFound, run_reproduction, start_cluster

AUTHORITY_CONFIG = """
[ca]
default_ca = authority
[authority]
database = index
rand_serial = yes
new_certs_dir = .
default_md = sha256
policy = policy
x509_extensions = extensions
[policy]
commonName = supplied
[extensions]
subjectAltName = IP:127.0.0.1
[authority_extensions]
basicConstraints = critical, CA:true
"""


def renew_certificate(tls_directory: Path, name: str, lifetime_seconds: int) -> None:
    (tls_directory / "config").write_text(AUTHORITY_CONFIG)
    (tls_directory / "index").touch()
    expiry = time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + lifetime_seconds))
    issuer = "-selfsign -extensions authority_extensions" if name == "ca" else "-cert ca.crt"
    subprocess.run(f"openssl x509 -x509toreq -in {name}.crt -key {name}.key -out request && "
                   f"openssl ca -batch -config config {issuer} -keyfile ca.key -in request "
                   f"-out {name}.crt -enddate {expiry}",
                   shell=True, cwd=tls_directory, check=True, capture_output=True)


def check_expiry(options: argparse.Namespace, name: str) -> None:
    with start_cluster(options, "--writers", 1, "--tls", name=name) as cluster:
        renew_certificate(cluster.data_directory / "tls", name, 3600 if options.control else 8)
        cluster.signal_nodes(signal.SIGHUP, "writer-1")
        time.sleep(10)
        config = tomllib.loads((cluster.data_directory / "cluster.toml").read_text())
        connection = HTTPConnection(config["writer"][0]["metrics_address"], timeout=10)
        connection.request("GET", "/ready")
        expected, actual = 200 if options.control else 503, connection.getresponse().status
        if actual != expected:
            raise BugFound(f"expected /ready to answer {expected} for {name}.crt; actual {actual}")
        writer = cluster.get_nodes()["writer-1"]
        if (actual == 200) != (writer["state"] == "up"):
            raise BugFound(f"expected /ready to be 200 only for a node that is up; it is "
                           f"{actual}, and writer-1 is {writer['state']}: {writer['detail']}")


def reproduce_bug(options: argparse.Namespace) -> None:
    for name in ("writer-1", "ca"):
        check_expiry(options, name)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
