import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import psycopg
import pytest
from psycopg.conninfo import conninfo_to_dict

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"


@pytest.mark.parametrize("program, source", [
    (sys.executable, "python/depot_service.py"),
    ("java", "java/DepotService.java"),
    ("node", "javascript/depot_service.js"),
])
def test_bills_exactly_once_across_a_silent_writer(
        program, source, writers, environment, node_modules):
    with psycopg.connect(writers[0]["dsn"], autocommit=True) as connection:
        connection.execute("DROP TABLE IF EXISTS charges, accounts")
        connection.execute((EXAMPLES_DIRECTORY / "schema.sql").read_text())
    addresses = ["{host}:{port}".format(**conninfo_to_dict(writer["dsn"])) for writer in writers]

    with subprocess.Popen(
            [program, EXAMPLES_DIRECTORY / source, *addresses], text=True, bufsize=1,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            env=environment | {"NODE_PATH": str(node_modules)}) as service:

        def bill_shipment(shipment_id, cents):
            service.stdin.write(f"{shipment_id} 1 {cents}\n")
            assert service.stdout.readline() == f"billed {shipment_id}\n"

        bill_shipment("first", 1)
        os.kill(writers[0]["pid"], signal.SIGSTOP)
        try:
            bill_shipment("second", 10)
            bill_shipment("first", 1)
        finally:
            # The writer now finds the abandoned request for "second" in its socket.
            os.kill(writers[0]["pid"], signal.SIGCONT)

    assert service.returncode == 0
    with connect_when_available(writers[0]["dsn"]) as connection:
        assert connection.execute("SELECT billed_cents FROM accounts").fetchall() == [(11,)]


def connect_when_available(dsn, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            return psycopg.connect(dsn)
        except psycopg.OperationalError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)
