"""DUR19, OPS8, F4: a rollback or a salvage commits an aborted transaction beside its rival.

writer-1 and storage-1 die, with a log entry that no other node has. writer-2 aborts that entry by a
marker at the same index, and claims the same parcel. Of nine nodes, the other replicas of log 0 are
copied before that, and storage-7 to storage-9 after it. The cluster restarts from all copies, and
then from storage-1 and storage-7 alone. The aborted entry satisfies the dependency on the marker.
Expected: a refusal, or at most one claim. --control copies storage-1 before that entry too.
"""
import argparse
import contextlib
import http.client
import os
import re
import shutil
import signal
import time
import tomllib

import psycopg
from harness import BugFound, Cluster, TriggerMissed, run_reproduction, start_cluster, wait_until
from support.node_control import copy_directories, start_named_nodes

HOLDER = "storage-1"
EARLY_NODES = [f"storage-{number}" for number in range(2, 7)]
LATE_NODES = [f"storage-{number}" for number in range(7, 10)]
STORAGE_NODES = [HOLDER, *EARLY_NODES, *LATE_NODES]
CLAIM = ("WITH claimed AS (UPDATE parcels SET courier = '{0}' WHERE courier IS NULL RETURNING id)"
         " INSERT INTO {0} SELECT id FROM claimed")
QUERY = ("SELECT courier, (SELECT count(*) FROM first_courier),"
         " (SELECT count(*) FROM second_courier) FROM parcels")
VALID_RESULTS = [(None, 0, 0), ("first_courier", 1, 0), ("second_courier", 0, 1)]


def get_log_bytes(cluster: Cluster) -> int:
    """Reads the metric of HOLDER."""
    configuration = tomllib.loads((cluster.data_directory / "cluster.toml").read_text())
    address = configuration["storage"][0]["metrics_address"]
    with contextlib.closing(http.client.HTTPConnection(address)) as connection:
        connection.request("GET", "/metrics")
        metrics = connection.getresponse().read().decode()
    return int(re.search(r"^quorate_log_bytes\S* (\d+)", metrics, re.MULTILINE)[1])


def create_copies(cluster: Cluster, is_control: bool) -> None:
    first, second = cluster.open_connection(0), cluster.open_connection(1)
    first.execute("CREATE TABLE parcels (id int, courier text); INSERT INTO parcels VALUES (1);"
                  "CREATE TABLE first_courier (id int); CREATE TABLE second_courier (id int)")
    time.sleep(7)
    copy_directories(cluster, EARLY_NODES + ([HOLDER] if is_control else []))
    time.sleep(2)
    nodes = cluster.get_nodes()
    senders, peers = f"writer-1,{HOLDER}", ",".join(EARLY_NODES + LATE_NODES)
    cluster.run_cli("cluster", "fault", "delay", senders, "--peers", peers, "--ms", 400)
    log_bytes = get_log_bytes(cluster)
    first.pgconn.send_query(CLAIM.format("first_courier").encode())
    if not wait_until(lambda: get_log_bytes(cluster) > log_bytes, 10):
        if get_log_bytes(cluster) == log_bytes:
            raise RuntimeError(f"{HOLDER} has no new entry after 10 s")
        raise TriggerMissed(f"a truncation has hidden the new entry of {HOLDER}")
    time.sleep(0.1)
    for name in (HOLDER, "writer-1"):
        os.kill(nodes[name]["pid"], signal.SIGKILL)
    if second.execute(CLAIM.format("second_courier")).rowcount != 1:
        raise TriggerMissed("expected the first claim to be aborted")
    time.sleep(0.05)
    copy_directories(cluster, LATE_NODES)
    if not is_control:
        shutil.copytree(cluster.data_directory / HOLDER, cluster.data_directory.parent / HOLDER)


def restart_from_copies(cluster: Cluster, names: list[str]) -> object:
    """The other nodes start empty. Returns the result of QUERY, or None after a refusal."""
    cluster.kill_nodes()
    for name in STORAGE_NODES:
        shutil.rmtree(cluster.data_directory / name)
    for name in names:
        shutil.copytree(cluster.data_directory.parent / name, cluster.data_directory / name)
    start_named_nodes(cluster, *STORAGE_NODES)
    time.sleep(5)
    if cluster.run_cli("cluster", "force-restart", "--accept-data-loss", check=False).returncode:
        return None
    cluster.start_nodes()
    try:
        return cluster.open_connection().execute(QUERY).fetchone()
    except psycopg.Error as error:
        return f"{error.sqlstate}: {error}"


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    arguments = ["--writers", 2, "--storage-nodes", 9, "--segments", 3, "--writer-threads", 1]
    with start_cluster(options, *arguments) as cluster:
        create_copies(cluster, options.control)
        for case, names in (("a rollback", STORAGE_NODES), ("a salvage", [HOLDER, LATE_NODES[0]])):
            actual = restart_from_copies(cluster, names)
            if actual is not None and actual not in VALID_RESULTS:
                failures.append(f"{actual} after {case}")
    if failures:
        raise BugFound(f"expected the courier and at most one claim, actual {'; '.join(failures)}")


run_reproduction(reproduce_bug)
