import re
import subprocess
from contextlib import ExitStack

import psycopg
import pytest
from conftest import CLUSTER_PORT_COUNT, SOURCE_DIRECTORY
from psycopg.conninfo import make_conninfo
from writer_faults import get_addresses, kill_writer, pause_writer, retry_until_success


@pytest.fixture
def proxy_dsn(writers, dsn, base_port, tmp_path):
    """Runs the example configuration with the addresses of the test cluster."""
    port = base_port + CLUSTER_PORT_COUNT - 1
    configuration = (SOURCE_DIRECTORY / "examples/haproxy/haproxy.cfg").read_text()
    configuration = re.sub(r"(?m)^ *server .*\n", "", configuration)
    configuration = configuration.replace("bind :5432", f"bind 127.0.0.1:{port}")
    for writer, address in zip(writers, get_addresses(writers)):
        metrics_port = writer["metrics_address"].split(":")[1]
        configuration += f"    server {writer['name']} {address} port {metrics_port}\n"
    (tmp_path / "haproxy.cfg").write_text(configuration)
    with subprocess.Popen(["/usr/sbin/haproxy", "-db", "-f", tmp_path / "haproxy.cfg"]) as proxy:
        try:
            proxy_dsn = make_conninfo(dsn, port=port, connect_timeout=2)
            retry_until_success(lambda: psycopg.connect(proxy_dsn).close())
            yield proxy_dsn
        finally:
            proxy.terminate()


def count_failing_connections(connections):
    failure_count = 0
    for connection in connections:
        try:
            connection.execute("INSERT INTO parcels DEFAULT VALUES")
        except psycopg.OperationalError:
            failure_count += 1
    return failure_count


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_proxy_leaves_a_failed_writer(fault, proxy_dsn, writers, run_cluster_command):
    with ExitStack() as stack:

        def open_connections():
            return [stack.enter_context(psycopg.connect(proxy_dsn, autocommit=True))
                    for _ in range(6)]

        connections = open_connections()
        assert count_failing_connections(connections) == 0
        stack.enter_context(pause_writer(writers[0]) if fault == "pause"
                            else kill_writer(writers[0], run_cluster_command))

        # These clients have no timeout, so only the proxy can end their wait for a paused writer.
        assert 0 < count_failing_connections(connections) < len(connections)
        assert count_failing_connections(open_connections()) == 0


def count_missed_commits(proxy_dsn):
    """Commits on each connection of a pool in turn, and reads the row on all of them."""
    with ExitStack() as stack:
        pool = [stack.enter_context(psycopg.connect(proxy_dsn, autocommit=True)) for _ in range(4)]
        missed_count = 0
        for connection in pool * 3:
            key = connection.execute("INSERT INTO parcels DEFAULT VALUES RETURNING id").fetchone()
            for reader in pool:
                cursor = reader.execute("SELECT 1 FROM parcels WHERE id = %s", key)
                missed_count += cursor.fetchone() is None
        return missed_count


def test_pool_reads_its_own_writes_despite_cache_lag(proxy_dsn, run_client, run_cluster_command):
    with ExitStack() as stack:
        stack.callback(run_client, "psql", "-Xc", "ALTER DATABASE quorate RESET ALL")
        stack.callback(run_cluster_command, "fault", "heal")
        run_cluster_command("fault", "delay", "writers", "--peers", "writers", "--ms", "100")
        assert count_missed_commits(proxy_dsn) > 0
        setup_script = SOURCE_DIRECTORY / "examples/haproxy/setup.sql"
        run_client("psql", "-X", "--set=ON_ERROR_STOP=1", "--file", setup_script)
        assert count_missed_commits(proxy_dsn) == 0
