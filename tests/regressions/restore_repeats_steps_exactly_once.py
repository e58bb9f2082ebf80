"""A logical restore ends at its first 57P03 or 08007, and leaves an incomplete database.

A proxy fails each step three times: with 57P03, with 08007 before it commits, and with 08007 after
it has committed. One ADD CONSTRAINT among the tables is left incomplete instead.
--control injects no error.
"""
import argparse
import collections
import os
import signal
import socket
import socketserver
import struct
import subprocess
import threading
from pathlib import Path
from typing import Any

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until

SCHEMA_FILE = Path(__file__).parent.parent / "cluster" / "backup_schema.sql"
STEP_PREFIXES = (b"COMMIT", b"CREATE", b"ALTER", b"COMMENT", b"GRANT", b"SELECT setval")
# The SQLSTATE of each attempt of a step, and whether the attempt commits.
FAULTS = [(b"57P03", False), (b"08007", False), (b"08007", True)]
SASL_REQUESTS = [struct.pack("!I", code) for code in (10, 11)]


def encode_message(kind: bytes, body: bytes) -> bytes:
    return kind + struct.pack("!I", len(body) + 4) + body


def read_message(stream: Any, kind_size: int = 1) -> tuple[bytes, bytes]:
    header = stream.read(kind_size + 4)
    return header[:kind_size], stream.read(struct.unpack("!I", header[kind_size:])[0] - 4)


def interrupt_index_build(cluster: Cluster, statement: bytes) -> None:
    """Kills writer-2 while it builds the index of the table `early` online."""
    connection = cluster.open_connection()
    connection.execute("INSERT INTO early SELECT generate_series(1, 300000)")
    builder = cluster.open_connection(1)
    builder_pid = cluster.get_nodes()["writer-2"]["pid"]
    # The build then waits for the end of this writer's epoch.
    cluster.signal_nodes(signal.SIGSTOP, "writer-3")
    builder.pgconn.send_query(statement)
    query = "SELECT 1 FROM pg_index WHERE NOT indisvalid"
    assert wait_until(lambda: connection.execute(query).fetchall(), 60)
    os.kill(builder_pid, signal.SIGKILL)
    connection.execute("DELETE FROM early")


class FaultProxy(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True
    writer_address = ("", 0)
    cluster: Cluster
    is_enabled = True
    fault_count = 0

    def handle(self) -> None:
        attempt_counts: collections.Counter[bytes] = collections.Counter()
        with socket.create_connection(self.writer_address) as self.writer:
            self.writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.responses = self.writer.makefile("rb")
            self.forward_request(*read_message(self.rfile, kind_size=0))
            while (request := read_message(self.rfile))[0] != b"X":
                kind, body = request
                is_step = self.is_enabled and kind == b"Q" and body.startswith(STEP_PREFIXES)
                is_commit = body.startswith(b"COMMIT")
                if not is_step or (attempt_counts[body] == len(FAULTS) and not is_commit):
                    self.forward_request(kind, body)
                    continue
                sqlstate, is_applied = FAULTS[attempt_counts[body] % len(FAULTS)]
                attempt_counts[body] += 1
                if is_applied and b"ADD CONSTRAINT early_key" in body:
                    interrupt_index_build(self.cluster, body)
                    is_applied = False
                self.inject_error(body if is_applied else b"ROLLBACK\0", sqlstate)

    def forward_request(self, kind: bytes, body: bytes) -> None:
        self.writer.sendall(encode_message(kind, body))
        is_response_complete = kind == b"d"
        while not is_response_complete:
            kind, body = read_message(self.responses)
            self.wfile.write(encode_message(kind, body))
            is_response_complete = kind in b"ZG" or (kind == b"R" and body[:4] in SASL_REQUESTS)

    def inject_error(self, query: bytes, sqlstate: bytes) -> None:
        self.writer.sendall(encode_message(b"Q", query))
        while read_message(self.responses)[0] != b"Z":
            pass
        FaultProxy.fault_count += 1
        error = encode_message(b"E", b"SERROR\0VERROR\0C" + sqlstate + b"\0Minjected\0\0")
        self.wfile.write(error + encode_message(b"Z", b"I"))


def read_database(cluster: Cluster) -> list[str]:
    """Returns the statements of the schema and the row count of each table."""
    connection = cluster.open_connection()
    script = connection.execute("SELECT table_name, statement FROM quorate_restore_script")
    return sorted(
        statement or f"{table}: {connection.execute(f'SELECT count(*) FROM {table}').fetchall()}"
        for table, statement in script.fetchall()
    )


def reproduce_bug(options: argparse.Namespace) -> None:
    backup_file = options.scratch_directory / "backup"
    with start_cluster(options, "--writers", 1, "--segments", 1) as source:
        source.open_connection().execute(SCHEMA_FILE.read_text(encoding="utf-8"))
        source.open_connection().execute(
            "CREATE TABLE keyless AS SELECT repeat('x', 1000) FROM generate_series(1, 3000);"
            "CREATE TABLE early (id int CONSTRAINT early_key UNIQUE); CREATE TABLE late (id oid);"
            "CREATE INDEX ON late (id) WHERE id <> 'early_key'::regclass"
        )
        source.run_cli("backup", "--output", backup_file)
        expected = read_database(source)
    with (
        start_cluster(options, "--writers", 3, name="target", port_offset=100) as target,
        socketserver.ThreadingTCPServer(("127.0.0.1", 0), FaultProxy) as proxy,
    ):
        FaultProxy.writer_address = ("127.0.0.1", int(conninfo_to_dict(target.dsns[0])["port"]))
        FaultProxy.cluster = target
        FaultProxy.is_enabled = not options.control
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        dsn = make_conninfo(
            target.dsns[0], port=proxy.server_address[1], sslmode="disable", gssencmode="disable"
        )
        result = subprocess.run([options.quorate, "restore", "--input", backup_file, "--dsn", dsn])
        proxy.shutdown()
        if result.returncode != 0:
            raise BugFound(f"expected exit code 0, got {result.returncode}")
        if differences := set(read_database(target)) ^ set(expected):
            raise BugFound(f"expected equal databases, got the differences {sorted(differences)}")
    assert options.control or FaultProxy.fault_count >= len(expected), FaultProxy.fault_count


run_reproduction(reproduce_bug)
