"""A writer closes a TLS session without close_notify, which clients report as a TLS error.

The same cluster shows that commands took unsupported settings from libpq's environment.
--control does neither.
"""
import argparse
import os
import socket
import ssl
import struct
from unittest import mock

from psycopg.conninfo import conninfo_to_dict

from harness import BugFound, run_reproduction, start_cluster

SSL_REQUEST = struct.pack("!II", 8, 80877103)
UNSUPPORTED_STARTUP_MESSAGE = struct.pack("!II", 8, 9 << 16)
ENVIRONMENT = {"PGCLIENTENCODING": "LATIN1", "PGDATESTYLE": "German", "PGCHANNELBINDING": "require"}


def receives_close_notify(port: int) -> bool:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    with socket.create_connection(("127.0.0.1", port), timeout=60) as connection:
        connection.sendall(SSL_REQUEST)
        assert connection.recv(1) == b"S"
        with context.wrap_socket(connection, suppress_ragged_eofs=False) as session:
            session.sendall(UNSUPPORTED_STARTUP_MESSAGE)
            try:
                return session.makefile("rb").read().startswith(b"E")
            except ssl.SSLError:
                return False


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1, "--tls") as cluster:
        port = int(conninfo_to_dict(cluster.dsns[0])["port"])
        if not options.control and not receives_close_notify(port):
            failures.append("expected close_notify after a FATAL error")
        for name, value in ENVIRONMENT.items():
            with mock.patch.dict(os.environ, {} if options.control else {name: value}):
                if cluster.run_cli("cluster", "verify", "--tables", check=False).returncode:
                    failures.append(f"expected cluster verify to ignore {name}={value}")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
