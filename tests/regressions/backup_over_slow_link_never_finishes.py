"""BAK6: a page backup through a link of 1 MB/s never finishes.

The concurrent scans share the link, so each exceeds its fixed timeout, and is discarded and sent
again. --control uses a link of 4 MB/s.
"""
import argparse
import contextlib
import os
import socket
import subprocess
import threading
import time
import tomllib

from harness import BugFound, run_reproduction, start_cluster

DATA_BYTES = 13_000_000
MAX_TRANSFER_BYTES = 4 * DATA_BYTES
CHUNK_BYTES = 4096


class Link:
    """Forwards TCP connections. Their replies share bytes_per_second equally."""

    def __init__(self, bytes_per_second: int) -> None:
        self.bytes_per_second = bytes_per_second
        self.byte_count = 0
        self.idle_time = 0.0
        self.lock = threading.Lock()

    def forward_bytes(self, source: socket.socket, target: socket.socket, is_reply: bool) -> None:
        with contextlib.suppress(OSError):
            while chunk := source.recv(CHUNK_BYTES):
                if is_reply:
                    with self.lock:
                        self.byte_count += len(chunk)
                        self.idle_time = max(self.idle_time, time.monotonic())
                        self.idle_time += len(chunk) / self.bytes_per_second
                        delay = self.idle_time - time.monotonic()
                    time.sleep(max(delay, 0))
                target.sendall(chunk)
        for stream in (source, target):
            with contextlib.suppress(OSError):
                stream.shutdown(socket.SHUT_RDWR)

    def accept_connections(self, listener: socket.socket, node_port: int) -> None:
        while True:
            client = listener.accept()[0]
            node = socket.create_connection(("127.0.0.1", node_port))
            for arguments in ((client, node, False), (node, client, True)):
                arguments[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.forward_bytes, args=arguments, daemon=True).start()


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE photos (id int PRIMARY KEY, image bytea)")
        for index in range(DATA_BYTES // 1_000_000):
            connection.execute("INSERT INTO photos VALUES (%s, %b)", (index, os.urandom(1_000_000)))
        cluster.run_cli("cluster", "verify")

        link = Link(4_000_000 if options.control else 1_000_000)
        text = (cluster.data_directory / "cluster.toml").read_text()
        for node in tomllib.loads(text)["storage"]:
            port = int(node["address"].split(":")[1])
            arguments = (socket.create_server(("127.0.0.1", port + 50)), port)
            threading.Thread(target=link.accept_connections, args=arguments, daemon=True).start()
            text = text.replace(node["address"], f"127.0.0.1:{port + 50}")
        cluster_file = options.scratch_directory / "remote.toml"
        cluster_file.touch(0o600)
        cluster_file.write_text(text)

        repository = options.scratch_directory / "repository"
        backup = subprocess.Popen(
            [options.quorate, "backup", "--node-mb-per-s=1"]
            + ["--cluster-file", cluster_file, "--repository", repository]
        )
        try:
            while backup.poll() is None and link.byte_count < MAX_TRANSFER_BYTES:
                time.sleep(0.2)
            if backup.returncode != 0:
                raise BugFound(
                    f"expected a backup of {DATA_BYTES} bytes to finish, got exit code "
                    f"{backup.returncode} after it had received {link.byte_count} bytes"
                )
            print(f"the backup received {link.byte_count} bytes")
        finally:
            backup.kill()


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
