import subprocess
import sys
from contextlib import ExitStack

import psycopg
import pytest
from conftest import SOURCE_DIRECTORY
from writer_faults import get_addresses, kill_writer, pause_writer

EXAMPLES_DIRECTORY = SOURCE_DIRECTORY / "examples"


def test_connect_timeout_moves_libpq_past_a_silent_writer(writers, run_client):
    url = f"postgresql://{','.join(get_addresses(writers))}?connect_timeout=2"
    with pause_writer(writers[0]):
        assert run_client("psql", "-XAt", "-c", "SELECT name FROM depots", url) == "north\n"


@pytest.fixture(ids=["python", "java", "javascript"], params=[
    (sys.executable, "python/depot_service.py"),
    ("java", "java/DepotService.java"),
    ("node", "javascript/depot_service.js"),
])
def start_service(request, writers, environment, node_modules):
    """Resets the tables of the depot service, and returns a function that starts one."""
    program, source = request.param
    with psycopg.connect(writers[0]["dsn"], autocommit=True) as connection:
        connection.execute("DROP TABLE IF EXISTS charges, accounts")
        connection.execute((EXAMPLES_DIRECTORY / "schema.sql").read_text())
    return lambda: subprocess.Popen(
        [program, EXAMPLES_DIRECTORY / source, *get_addresses(writers)], text=True, bufsize=1,
        stdin=subprocess.PIPE, stdout=subprocess.PIPE,
        env=environment | {"NODE_PATH": str(node_modules)})


def read_billed_cents(writer):
    with psycopg.connect(writer["dsn"]) as connection:
        return connection.execute("SELECT billed_cents FROM accounts").fetchone()[0]


def test_example_bills_exactly_once_across_a_silent_writer(start_service, writers):
    with start_service() as service:

        def bill_shipment(shipment_id, cents):
            service.stdin.write(f"{shipment_id} 1 {cents}\n")
            assert service.stdout.readline() == f"billed {shipment_id}\n"

        bill_shipment("first", 1)
        # When the writer resumes, it finds the abandoned request for "second" in its socket.
        with pause_writer(writers[0]):
            bill_shipment("second", 10)
            bill_shipment("first", 1)

    assert service.returncode == 0
    assert read_billed_cents(writers[0]) == 11


def test_example_bills_exactly_once_across_a_killed_writer(
        start_service, writers, run_cluster_command):
    shipment_numbers = range(1, 401)
    with start_service() as service, ExitStack() as faults:
        service.stdin.writelines(f"{number} 1 {number}\n" for number in shipment_numbers[:-1])
        for number in shipment_numbers:
            if number == 20:
                faults.enter_context(kill_writer(writers[0], run_cluster_command))
                # The service cannot have finished before the fault.
                service.stdin.write(f"{shipment_numbers[-1]} 1 {shipment_numbers[-1]}\n")
            assert service.stdout.readline() == f"billed {number}\n"

    assert service.returncode == 0
    assert read_billed_cents(writers[0]) == sum(shipment_numbers)
