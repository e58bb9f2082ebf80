"""Starts single nodes of a local cluster, and prepares a replaced survivor."""
import contextlib
import fcntl
import json
import os
import shutil
import signal
import subprocess
import time

import psycopg
from harness import BugFound, Cluster, wait_until

ROW_COUNT = 20000


def start_named_nodes(cluster: Cluster, *names: str) -> None:
    """Uses the arguments and the lock file of `cluster start`, so `cluster stop` ends them."""
    directory = cluster.data_directory
    for name in names:
        with open(directory / f"run/{name}.lock", "a") as lock:
            with open(directory / f"logs/{name}.log", "a") as log:
                subprocess.Popen(
                    [cluster.quorate, name.split("-")[0], "--enable-faults", "--name", name,
                     "--cluster-file", directory / "cluster.toml", "--data-dir", directory / name],
                    stdin=subprocess.DEVNULL, stdout=log, stderr=log, pass_fds=[lock.fileno()],
                    preexec_fn=lambda: fcntl.lockf(lock, fcntl.LOCK_EX),
                )


def kill_named_nodes(cluster: Cluster, *names: str) -> None:
    cluster.signal_nodes(signal.SIGKILL, *names)
    wait_until(lambda: not any(
        node["pid"] for name, node in cluster.get_nodes().items() if name in names), 20)


def get_status(cluster: Cluster) -> dict:
    output = cluster.run_cli("cluster", "status", "--json", check=False).stdout
    return json.JSONDecoder().raw_decode(output[output.index("{"):])[0]


def get_adopted_version(cluster: Cluster, name: str) -> int:
    log = (cluster.data_directory / f"logs/{name}.log").read_text()
    return int(log.rsplit("adopted membership version ", 1)[1].split()[0])


def get_row_count(cluster: Cluster) -> int | str:
    try:
        settings = "-c statement_timeout=3000"
        with cluster.open_connection(connect_timeout=2, options=settings) as connection:
            return connection.execute("SELECT count(*) FROM parcels").fetchone()[0]
    except psycopg.Error as error:
        return str(error).splitlines()[0]


def create_rows(cluster: Cluster) -> None:
    cluster.open_connection().execute(
        f"CREATE TABLE parcels AS SELECT generate_series(1, {ROW_COUNT}) AS id")


def replace_survivor(cluster: Cluster, *spare_names: str) -> None:
    """Kills storage-1, and waits until the repair has released all its replicas."""
    kill_named_nodes(cluster, "storage-1")
    time.sleep(4)
    for name in spare_names:
        cluster.run_cli("cluster", "drain", name, "--cancel")
    if not wait_until(lambda: cluster.get_nodes()["storage-1"]["replicas"] == 0
                      and not get_status(cluster)["moves"], 60):
        raise RuntimeError("storage-1 is not replaced after 60 s")
    time.sleep(8)


def restore_quarantined_directory(cluster: Cluster, name: str) -> None:
    """Replaces the directory of a stopped node by its earliest snapshot, if it has one."""
    directory = cluster.data_directory / name
    if snapshots := sorted(directory.glob("quarantine/membership-*"), key=os.path.getmtime):
        kept_directory = directory.rename(cluster.data_directory.parent / f"{name}.kept")
        shutil.copytree(kept_directory / snapshots[0].relative_to(directory), directory)


def check_salvage(cluster: Cluster, *other_survivors: str) -> None:
    """Salvages from storage-1 and other_survivors, as in "Survivors that had been replaced"."""
    cluster.run_cli("cluster", "stop")
    for directory in list(cluster.data_directory.glob("storage-*")):
        if directory.name in ("storage-1", *other_survivors):
            restore_quarantined_directory(cluster, directory.name)
        else:
            shutil.rmtree(directory)
    with contextlib.suppress(subprocess.TimeoutExpired):
        cluster.run_cli("cluster", "start", check=False, timeout=10)
    restart = cluster.run_cli("cluster", "force-restart", "--accept-data-loss", check=False)
    if not wait_until(lambda: get_row_count(cluster) == ROW_COUNT, 20):
        raise BugFound(f"expected {ROW_COUNT} rows, actual {get_row_count(cluster)!r}; "
                       f"force-restart: {restart.stdout.splitlines()[-1]!r}")
