"""`move-node` on nodes that are only partitioned gives both sides a quorum.

Each side has a writer and three storage nodes, and reaches the other through TCP proxies. After the
proxies close, each side moves a node of the other and starts it empty. Both then acknowledge an
insert, and no strong read returns both rows. --control moves a node on the first side only.

Depends on timing.
"""
import argparse
import contextlib
import re
import select
import socket
import subprocess
import threading
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until

SIDES = [
    ["writer-1", "storage-1", "storage-2", "storage-4"],
    ["writer-2", "storage-3", "storage-5", "storage-6"],
]
MOVED_NODES = ["storage-5", "storage-2"]
SIDE_PORT_OFFSET = 100
PROXY_PORT_OFFSET = 200
SELECT_ROWS = "SELECT id FROM parcels ORDER BY id"


def forward_connection(client: socket.socket, port: int, is_connected: threading.Event) -> None:
    with contextlib.suppress(OSError), client, socket.create_connection(
        ("127.0.0.1", port)
    ) as server:
        peers = {client: server, server: client}
        for stream in peers:
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while is_connected.is_set():
            for stream in select.select(list(peers), [], [], 0.1)[0]:
                if not (data := stream.recv(65536)):
                    return
                peers[stream].sendall(data)


def run_proxy(proxy_port: int, port: int, is_connected: threading.Event) -> None:
    listener = socket.create_server(("127.0.0.1", proxy_port))
    while True:
        client, _ = listener.accept()
        if is_connected.is_set():
            threading.Thread(
                target=forward_connection, args=(client, port, is_connected), daemon=True
            ).start()
        else:
            client.close()


def try_statement(cluster: Cluster, writer_index: int, statement: str) -> object:
    """Returns the rows, or None after an error."""
    try:
        port = cluster.base_port + 1 + writer_index * (1 + SIDE_PORT_OFFSET)
        with cluster.open_connection(
            writer_index,
            port=port,
            connect_timeout=3,
            options="-c quorate.read_consistency=strong -c statement_timeout=5s",
        ) as connection:
            return connection.execute(statement).fetchall()
    except psycopg.Error:
        return None


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(
        options, "--writers", 2, "--writer-threads", 1
    ) as cluster, contextlib.ExitStack() as stack:
        cluster.open_connection().execute("CREATE TABLE parcels (id integer PRIMARY KEY)")
        ports = {
            name: int(node["address"].split(":")[1]) for name, node in cluster.get_nodes().items()
        }
        cluster.run_cli("cluster", "stop")
        cluster_files = [options.scratch_directory / f"side-{index}.toml" for index in range(2)]

        def start_node(side_index: int, name: str, directory_name: str) -> None:
            process = stack.enter_context(
                subprocess.Popen(
                    [
                        options.quorate,
                        name.split("-")[0],
                        "--name",
                        name,
                        "--cluster-file",
                        cluster_files[side_index],
                        "--data-dir",
                        cluster.data_directory / directory_name,
                    ],
                    stderr=subprocess.DEVNULL,
                )
            )
            stack.callback(process.kill)

        is_connected = threading.Event()
        is_connected.set()
        for side_index, cluster_file in enumerate(cluster_files):
            offset = side_index * SIDE_PORT_OFFSET
            for name in SIDES[side_index]:
                threading.Thread(
                    target=run_proxy,
                    daemon=True,
                    args=(ports[name] + PROXY_PORT_OFFSET, ports[name] + offset, is_connected),
                ).start()
            text = re.sub(
                r"(?<=127\.0\.0\.1:)\d+",
                lambda port: str(int(port[0]) + offset),
                (cluster.data_directory / "cluster.toml").read_text(),
            )
            for name in SIDES[1 - side_index]:
                text = text.replace(
                    f":{ports[name] + offset}", f":{ports[name] + PROXY_PORT_OFFSET}"
                )
            cluster_file.touch(mode=0o600)
            cluster_file.write_text(text)
            for name in SIDES[side_index]:
                start_node(side_index, name, name)
        if not wait_until(
            lambda: all(try_statement(cluster, index, "SELECT 1") for index in range(2)), 30
        ):
            raise RuntimeError("the cluster does not start through the proxies")
        time.sleep(2)

        is_connected.clear()
        time.sleep(2)
        acknowledged_rows = []
        for side_index in range(1 if options.control else 2):
            name = MOVED_NODES[side_index]
            if subprocess.run(
                [
                    options.quorate,
                    "cluster",
                    "move-node",
                    name,
                    "--host",
                    "127.0.0.1",
                    "--confirm-dead",
                    "--cluster-file",
                    cluster_files[side_index],
                ],
                stdout=subprocess.DEVNULL,
            ).returncode:
                continue
            start_node(side_index, name, f"moved-{name}")
            statement = f"INSERT INTO parcels VALUES ({side_index}) RETURNING id"
            if wait_until(lambda: try_statement(cluster, side_index, statement), 20):
                acknowledged_rows.append((side_index,))
        if not acknowledged_rows:
            raise RuntimeError("neither side commits after move-node")

        partitioned_results = [try_statement(cluster, index, SELECT_ROWS) for index in range(2)]
        is_connected.set()
        time.sleep(8)
        wait_until(
            lambda: any(try_statement(cluster, index, SELECT_ROWS) for index in range(2)), 15
        )
        results = [try_statement(cluster, index, SELECT_ROWS) for index in range(2)]
        if acknowledged_rows not in results or any(
            rows not in (None, acknowledged_rows) for rows in partitioned_results + results
        ):
            raise BugFound(
                f"expected the acknowledged rows {acknowledged_rows}; strong reads on the two"
                f" writers give {partitioned_results} during the partition and {results} after it"
                " (None is an error)"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
