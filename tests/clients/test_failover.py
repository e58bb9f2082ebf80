import os
import signal
import subprocess
import sys
import time
from contextlib import contextmanager
from pathlib import Path

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"


def wait_until_available(writer, timeout_seconds=60):
    """Waits for a commit and then a connection, because a resumed writer can accept a connection
    before it finds that its epoch has ended and stops listening."""
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            with psycopg.connect(writer["dsn"], autocommit=True) as connection:
                connection.execute("INSERT INTO parcels DEFAULT VALUES")
            return psycopg.connect(writer["dsn"]).close()
        except psycopg.OperationalError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


@contextmanager
def pause_writer(writer):
    """The kernel of a paused writer still accepts connections and acknowledges data."""
    os.kill(writer["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(writer["pid"], signal.SIGCONT)
        wait_until_available(writer)


def get_addresses(writers):
    return ["{host}:{port}".format(**conninfo_to_dict(writer["dsn"])) for writer in writers]


def test_connect_timeout_moves_libpq_past_a_silent_writer(writers, run_client):
    url = f"postgresql://{','.join(get_addresses(writers))}?connect_timeout=2"
    with pause_writer(writers[0]):
        assert run_client("psql", "-XAt", "-c", "SELECT name FROM depots", url) == "north\n"


@pytest.mark.parametrize("program, source", [
    (sys.executable, "python/depot_service.py"),
    ("java", "java/DepotService.java"),
    ("node", "javascript/depot_service.js"),
])
def test_example_bills_exactly_once_across_a_silent_writer(
        program, source, writers, environment, node_modules):
    with psycopg.connect(writers[0]["dsn"], autocommit=True) as connection:
        connection.execute("DROP TABLE IF EXISTS charges, accounts")
        connection.execute((EXAMPLES_DIRECTORY / "schema.sql").read_text())

    with subprocess.Popen(
            [program, EXAMPLES_DIRECTORY / source, *get_addresses(writers)], text=True, bufsize=1,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            env=environment | {"NODE_PATH": str(node_modules)}) as service:

        def bill_shipment(shipment_id, cents):
            service.stdin.write(f"{shipment_id} 1 {cents}\n")
            assert service.stdout.readline() == f"billed {shipment_id}\n"

        bill_shipment("first", 1)
        # When the writer resumes, it finds the abandoned request for "second" in its socket.
        with pause_writer(writers[0]):
            bill_shipment("second", 10)
            bill_shipment("first", 1)

    assert service.returncode == 0
    with psycopg.connect(writers[0]["dsn"]) as connection:
        assert connection.execute("SELECT billed_cents FROM accounts").fetchall() == [(11,)]
