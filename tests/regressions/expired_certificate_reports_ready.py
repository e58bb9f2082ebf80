"""OPS10, CLI7: a writer whose certificate has expired answers 200 at /ready and logs no error.

The writer starts with a certificate that expires after 8 s. --control makes that one hour.
"""
import argparse
import subprocess
import time
import tomllib
from http.client import HTTPConnection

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
"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--tls") as cluster:
        cluster.run_cli("cluster", "stop")
        tls_directory = cluster.data_directory / "tls"
        (tls_directory / "config").write_text(AUTHORITY_CONFIG)
        (tls_directory / "index").touch()
        expiry = time.gmtime(time.time() + (3600 if options.control else 8))
        subprocess.run("openssl req -new -key writer-1.key -subj /CN=writer-1 -out request && "
                       "openssl ca -batch -config config -cert ca.crt -keyfile ca.key -in request "
                       f"-out writer-1.crt -enddate {time.strftime('%y%m%d%H%M%SZ', expiry)}",
                       shell=True, cwd=tls_directory, check=True, capture_output=True)
        cluster.start_nodes()
        time.sleep(12)
        config = tomllib.loads((cluster.data_directory / "cluster.toml").read_text())
        connection = HTTPConnection(config["writer"][0]["metrics_address"], timeout=10)
        connection.request("GET", "/ready")
        status_code, writer = connection.getresponse().status, cluster.get_nodes()["writer-1"]
        if (status_code == 200) != (writer["state"] == "up"):
            raise BugFound(f"expected /ready to be 200 only for a node that is up; it is "
                           f"{status_code}, and writer-1 is {writer['state']}: {writer['detail']}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
