"""pgbouncer kept its connections to a partitioned writer, because 57P03 did not close them.

A client that reconnects after each failure got 57P03 until pgbouncer's server_lifetime ended, by
default after an hour. Needs pgbouncer on PATH. --control sets server_lifetime to 5 s.

Depends on timing.
"""
import argparse
import contextlib
import select
import socket
import threading
import time

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from harness import BugFound, run_reproduction, start_cluster, wait_until
from pgbouncer_disables_ambiguous_date_check import start_pgbouncer

FAILOVER_TIMEOUT_SECONDS = 15


def forward_connection(client: socket.socket, ports: list[int]) -> None:
    """Connects client to the first of ports that listens, as a load balancer does."""
    for port in ports:
        with contextlib.suppress(ConnectionRefusedError):
            server = socket.create_connection(("127.0.0.1", port))
            break
    else:
        client.close()
        return
    with client, server, contextlib.suppress(OSError):
        while True:
            source = select.select([client, server], [], [])[0][0]
            if not (data := source.recv(65536)):
                return
            (server if source is client else client).sendall(data)


def accept_connections(listener: socket.socket, ports: list[int]) -> None:
    while True:
        arguments = (listener.accept()[0], ports)
        threading.Thread(target=forward_connection, args=arguments, daemon=True).start()


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        cluster.open_connection().execute("CREATE TABLE parcels (id integer)")
        ports = [int(conninfo_to_dict(dsn)["port"]) for dsn in cluster.dsns]
        balancer_port = options.base_port + 202
        listener = socket.create_server(("127.0.0.1", balancer_port))
        threading.Thread(target=accept_connections, args=(listener, ports), daemon=True).start()
        dsn = make_conninfo(cluster.dsns[0], port=balancer_port)
        settings = "server_lifetime = 5" if options.control else ""
        with start_pgbouncer(options, dsn, settings) as pool_port:
            sqlstates = set()

            def try_insert() -> bool:
                try:
                    with cluster.open_connection(port=pool_port) as connection:
                        connection.execute("INSERT INTO parcels VALUES (1)")
                except psycopg.Error as error:
                    sqlstates.add(error.sqlstate)
                    return False
                return True

            assert wait_until(try_insert, 60), sqlstates
            cluster.run_cli("cluster", "fault", "partition", "writer-1")
            time.sleep(2)
            if not wait_until(try_insert, FAILOVER_TIMEOUT_SECONDS):
                raise BugFound(
                    f"expected a commit within {FAILOVER_TIMEOUT_SECONDS} s, got {sqlstates}"
                )


run_reproduction(reproduce_bug)
