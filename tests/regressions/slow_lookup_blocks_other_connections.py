"""DUR10, P4, BAK4: DNS timeouts for a dead zone's two hosts block connections to the healthy nodes.

The script runs in its own network and mount namespaces, with its own DNS server on loopback.
Zone a's storage nodes are killed, and queries for their two names get no answer; all other names
resolve at once. The writer is then restarted. --control keeps answering for the dead hosts.
"""
import argparse
import os
import re
import signal
import socket
import subprocess
import sys
import threading
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster, wait_until

TIMEOUT_SECONDS = 8


def serve_dns(server: socket.socket, unanswered_names: list[bytes]) -> None:
    while True:
        query, client = server.recvfrom(512)
        if any(name in query for name in unanswered_names):
            continue
        is_ipv4 = query[-4:-2] == b"\0\1"
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\x7f\0\0\1" if is_ipv4 else b""
        server.sendto(query[:2] + b"\x81\x80\0\1\0" + bytes([is_ipv4, 0, 0, 0, 0]) + query[12:]
                      + answer, client)


def reproduce_bug(options: argparse.Namespace) -> None:
    resolver_file = options.scratch_directory / "resolv.conf"
    resolver_file.write_text("nameserver 127.0.0.1\n")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "--bind", resolver_file, "/etc/resolv.conf"], check=True)
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("127.0.0.1", 53))
    unanswered_names: list[bytes] = []
    threading.Thread(target=serve_dns, args=(server, unanswered_names), daemon=True).start()
    with start_cluster(options, "--writers", 1, "--tls") as cluster:
        cluster.open_connection().execute("CREATE TABLE parcels (id int)")
        cluster.run_cli("cluster", "stop")
        cluster_file = cluster.data_directory / "cluster.toml"
        cluster_file.write_text(re.sub(r'(?m)^address = "127.0.0.1:(\d+)',
                                       r'address = "host\1.test:\1', cluster_file.read_text()))
        cluster.start_nodes()
        dead_names = ["storage-1", "storage-4"]
        hosts = [cluster.get_nodes()[name]["address"].split(".")[0].encode() for name in dead_names]
        cluster.signal_nodes(signal.SIGKILL, "writer-1", *dead_names)
        time.sleep(1)
        if not options.control:
            unanswered_names.extend(hosts)
        writer = subprocess.Popen([options.quorate, "writer", "--cluster-file", cluster_file,
                                   "--name", "writer-1"], stderr=subprocess.DEVNULL)

        def try_commit() -> bool:
            try:
                return bool(cluster.open_connection().execute("INSERT INTO parcels VALUES (1)"))
            except psycopg.OperationalError:
                return False

        try:
            start_time = time.monotonic()
            wait_until(try_commit, 60)
            elapsed_seconds = time.monotonic() - start_time
            down_names = [name for name, node in cluster.get_nodes().items()
                          if node["state"] == "down"]
            if elapsed_seconds > TIMEOUT_SECONDS or down_names != dead_names:
                raise BugFound(f"expected a commit within {TIMEOUT_SECONDS} s and only {dead_names}"
                               f" down, got {elapsed_seconds:.1f} s and {down_names} down")
        finally:
            unanswered_names.clear()
            writer.kill()


if __name__ == "__main__":
    if not os.environ.get("HAS_NAMESPACE"):
        os.environ["HAS_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", "--mount", sys.executable,
                              *sys.argv])
    run_reproduction(reproduce_bug)
