"""Forwards one TCP connection at a time with a fixed delay, to put two servers in different zones.

Unlike a queueing discipline, it needs no privileges and affects no other traffic.
"""

import multiprocessing
import select
import socket
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager, suppress

# The time that forwarding takes by itself: two wake-ups and the timer's slack.
FORWARDING_SECONDS = 0.000_15
MAX_READ_BYTES = 256 * 1024


def forward_traffic(client: socket.socket, server: socket.socket, delay_seconds: float) -> None:
    destinations = {client: server, server: client}
    for connection in destinations:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    # Each entry has the time at which its data is due.
    queue = deque[tuple[float, socket.socket, bytes]]()
    while True:
        timeout = max(queue[0][0] - time.monotonic(), 0) if queue else None
        for source in select.select(list(destinations), [], [], timeout)[0]:
            due_time = time.monotonic() + delay_seconds - FORWARDING_SECONDS
            if not (data := source.recv(MAX_READ_BYTES)):
                return
            queue.append((due_time, destinations[source], data))
        while queue and queue[0][0] <= time.monotonic():
            _, destination, data = queue.popleft()
            destination.sendall(data)


def serve_connections(listener: socket.socket, server_port: int, delay_seconds: float) -> None:
    while True:
        with (suppress(ConnectionError), listener.accept()[0] as client,
              socket.create_connection(("127.0.0.1", server_port)) as server):
            forward_traffic(client, server, delay_seconds)


@contextmanager
def start_delay_proxy(port: int, server_port: int, round_trip_ms: float) -> Iterator[None]:
    with socket.create_server(("127.0.0.1", port)) as listener:
        process = multiprocessing.Process(target=serve_connections,
                                          args=(listener, server_port, round_trip_ms / 2000))
        process.start()
    try:
        yield
    finally:
        process.kill()
        process.join()
