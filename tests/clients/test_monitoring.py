"""Runs the alert rules and the dashboard's queries in a Prometheus that scrapes the cluster."""

import json
import socket
import subprocess
import time
import urllib.parse
import urllib.request
from contextlib import suppress

import psycopg
import pytest
from conftest import SOURCE_DIRECTORY

MONITORING_DIRECTORY = SOURCE_DIRECTORY / "packaging/monitoring"


def wait_until(predicate):
    deadline = time.monotonic() + 120
    while not predicate():
        assert time.monotonic() < deadline
        time.sleep(0.2)


@pytest.fixture
def query_prometheus(tmp_path, cluster_config):
    """Returns a function that evaluates a query, and gives no series until Prometheus is ready."""
    nodes = cluster_config["writer"] + cluster_config["storage"]
    targets = [node["metrics_address"] for node in nodes]
    (tmp_path / "config.yml").write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(MONITORING_DIRECTORY / "alerts.yml")],
        "scrape_configs": [{"job_name": "quorate", "static_configs": [{"targets": targets}]}]}))
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"

    def query(expression):
        url = f"http://{address}/api/v1/query?query={urllib.parse.quote(expression)}"
        with suppress(OSError), urllib.request.urlopen(url) as response:
            return json.load(response)["data"]["result"]
        return []

    command = ["prometheus", "--config.file=config.yml", "--storage.tsdb.path=data",
               f"--web.listen-address={address}"]
    with subprocess.Popen(command, cwd=tmp_path) as process:
        yield query
        process.kill()


def test_stalled_disk_raises_alerts_and_every_panel_has_data(
        query_prometheus, run_cluster_command, dsn):
    def get_alert_names():
        return {series["metric"]["alertname"] for series in query_prometheus("ALERTS")}

    with psycopg.connect(dsn) as connection, pytest.raises(psycopg.errors.DivisionByZero):
        connection.execute("SELECT 1 / 0")
    wait_until(lambda: query_prometheus("count(quorate_ready == 1) == 8"))
    run_cluster_command("fault", "stall-disk", "storage-1")
    try:
        with psycopg.connect(dsn) as connection:
            connection.execute("INSERT INTO depots (name) VALUES ('south')")
        wait_until(lambda: get_alert_names() >= {"QuorateDiskStalled", "QuorateNodeNotReady"})
        wait_until(lambda: "QuorateNoWriterReady" not in get_alert_names())
        dashboard = (MONITORING_DIRECTORY / "dashboard.json").read_text()
        dashboard = dashboard.replace("$job", "quorate").replace("$__rate_interval", "1m")
        for panel in json.loads(dashboard)["panels"]:
            for target in panel["targets"]:
                wait_until(lambda: query_prometheus(target["expr"]))
    finally:
        run_cluster_command("fault", "heal")
    wait_until(lambda: query_prometheus("count(quorate_ready == 1) == 8"))


def test_pg_stat_database_counts_transactions(dsn):
    with psycopg.connect(dsn, autocommit=True) as connection:
        query = "SELECT xact_commit, xact_rollback FROM pg_stat_database WHERE numbackends > 0"
        commit_count, rollback_count = connection.execute(query).fetchone()
        connection.execute("UPDATE depots SET name = 'south'")
        connection.execute("BEGIN; UPDATE depots SET name = 'west'; ROLLBACK")
        assert connection.execute(query).fetchone() == (commit_count + 2, rollback_count + 1)
