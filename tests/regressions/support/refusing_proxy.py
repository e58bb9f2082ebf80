"""A TCP proxy that closes new connections while a condition holds."""
import contextlib
import socket
import threading
from collections.abc import Callable


def forward_bytes(source: socket.socket, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while chunk := source.recv(65536):
            destination.sendall(chunk)
        destination.shutdown(socket.SHUT_WR)


def run_proxy(listener: socket.socket, target_port: int, is_refusing: Callable[[], bool]) -> None:
    while True:
        client = listener.accept()[0]
        with contextlib.suppress(OSError):
            if not is_refusing():
                server = socket.create_connection(("127.0.0.1", target_port))
                for pair in ((client, server), (server, client)):
                    threading.Thread(target=forward_bytes, args=pair, daemon=True).start()
                continue
        client.close()


def start_proxy(proxy_port: int, target_address: str, is_refusing: Callable[[], bool]) -> None:
    listener = socket.create_server(("127.0.0.1", proxy_port))
    arguments = (listener, int(target_address.split(":")[1]), is_refusing)
    threading.Thread(target=run_proxy, args=arguments, daemon=True).start()
