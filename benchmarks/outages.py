#!/usr/bin/env python3
"""Measures commits, catch-up and repair through long outages of storage nodes.

Loads one local cluster to --node-gb, and runs each scenario on it. Prints one JSON object per
scenario, after `bench check` has found every acknowledged commit. Needs about ten times --node-gb
in TMPDIR.
"""

import argparse
import fcntl
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median
from typing import Any

from load_generator import LoadGenerator
from servers import Server, run_process, start_quorate

# Of `bench load` for each GB on a storage node.
SCALE_PER_GB = 96
BASELINE_SECONDS = 10
POLL_SECONDS = 0.2
READY_TIMEOUT_SECONDS = 3600
MB = 10**6

Figures = dict[str, Any]


def read_process_counter(process_id: int, file_name: str, counter: str) -> int:
    lines = Path("/proc", str(process_id), file_name).read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{counter}:"))


class Cluster:
    def __init__(self, options: argparse.Namespace, server: Server) -> None:
        self.options = options
        self.directory = server.directory
        self.generator = LoadGenerator(options.quorate, [server])
        self.zones = {name: node["zone"] for name, node in self.get_storage_nodes().items()}

    def build_command(self, *arguments: str) -> list[str]:
        return [str(self.options.quorate.resolve()), "cluster", *arguments,
                f"--data-dir={self.directory}"]

    def get_storage_nodes(self) -> dict[str, Any]:
        # The exit code is 1 while a node is down.
        status = subprocess.run(self.build_command("status", "--json"), capture_output=True)
        return {node["name"]: node for node in json.loads(status.stdout)["nodes"]
                if node["role"] == "storage"}

    def list_zone(self, zone_index: int) -> list[str]:
        zone = sorted(set(self.zones.values()))[zone_index]
        return [name for name in self.zones if self.zones[name] == zone]

    def read_counter(self, names: list[str], file_name: str, counter: str) -> int:
        nodes = self.get_storage_nodes()
        return sum(read_process_counter(nodes[name]["pid"], file_name, counter) for name in names)

    def kill_nodes(self, names: list[str]) -> None:
        nodes = self.get_storage_nodes()
        for name in names:
            os.kill(nodes[name]["pid"], signal.SIGKILL)
            # The lock becomes free when the process has ended.
            with open(self.directory / f"run/{name}.lock", "a") as lock:
                fcntl.lockf(lock, fcntl.LOCK_EX)

    def erase_node(self, name: str) -> None:
        self.kill_nodes([name])
        shutil.rmtree(self.directory / name)

    def start_nodes(self, names: list[str]) -> None:
        """Takes the lock files of `cluster start`, so that `cluster stop` ends the nodes."""
        for name in names:
            with (open(self.directory / f"run/{name}.lock", "a") as lock,
                  open(self.directory / f"logs/{name}.log", "a") as log):
                subprocess.Popen(
                    [self.options.quorate.resolve(), "storage", "--name", name,
                     "--cluster-file", self.directory / "cluster.toml",
                     "--data-dir", self.directory / name],
                    stdin=subprocess.DEVNULL, stdout=log, stderr=log, pass_fds=[lock.fileno()],
                    preexec_fn=lambda: fcntl.lockf(lock, fcntl.LOCK_EX))

    def wait_until_up(self, names: list[str]) -> None:
        deadline = time.monotonic() + READY_TIMEOUT_SECONDS
        while any(self.get_storage_nodes()[name]["state"] != "up" for name in names):
            if time.monotonic() > deadline:
                raise RuntimeError(f"{names} are not up after {READY_TIMEOUT_SECONDS} s")
            time.sleep(POLL_SECONDS)


class Load:
    """An open loop that runs for `seconds` after a baseline without faults."""

    def __init__(self, cluster: Cluster, seconds: int) -> None:
        options = cluster.options
        command = cluster.generator.build_command(
            f"run --mix {options.mix} --rate {options.rate} --clients {options.clients} "
            f"--warmup 0 --seconds {BASELINE_SECONDS + seconds}")
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
        assert self.process.stdout
        # The run prints a line at the end of each second.
        self.process.stdout.readline()
        self.start_time = time.monotonic() - 1
        self.output = ThreadPoolExecutor(1).submit(self.process.stdout.readlines)
        time.sleep(BASELINE_SECONDS - 1)

    def get_second(self) -> int:
        return int(time.monotonic() - self.start_time)

    def summarize_since(self, first_second: int) -> Figures:
        """Waits for the end of the run. The latencies are medians of each second's p99."""
        end_second = self.get_second() + 1
        report = json.loads(self.output.result()[-1])
        self.process.wait()
        timeline = report["timeline"]
        interval = timeline[first_second:end_second]
        return {
            "load_outlasted_repair": end_second <= len(timeline),
            "baseline_p99_ms": median(second["p99_ms"] for second in timeline[1:BASELINE_SECONDS]),
            "repair_p99_ms": median(second["p99_ms"] for second in interval),
            "worst_repair_p99_ms": max(second["p99_ms"] for second in interval),
            "repair_seconds_without_commit": [index for index, second in enumerate(interval)
                                              if second["commits"] == 0],
            "longest_gap_ms": report["longest_gap_ms"]}


def measure_copy(cluster: Cluster, name: str) -> Figures:
    """Starts an empty node. The time includes that start."""
    start_time = time.monotonic()
    cluster.start_nodes([name])
    cluster.wait_until_up([name])
    seconds = time.monotonic() - start_time
    byte_count = cluster.get_storage_nodes()[name]["metrics"]["copied_bytes_total"]
    written_bytes = cluster.read_counter([name], "io", "write_bytes")
    return {"copied_mb": byte_count // MB, "seconds": round(seconds, 1),
            "mb_per_second": round(byte_count / MB / seconds),
            "written_per_copied_byte": round(written_bytes / max(byte_count, 1), 2)}


def repair_idle(cluster: Cluster) -> Figures:
    name = cluster.list_zone(0)[0]
    cluster.erase_node(name)
    return measure_copy(cluster, name)


def repair_without_nodes(cluster: Cluster, absent_nodes: list[str]) -> Figures:
    load = Load(cluster, cluster.options.repair_seconds)
    name = cluster.list_zone(1)[0]
    if absent_nodes:
        cluster.kill_nodes(absent_nodes)
    cluster.erase_node(name)
    first_second = load.get_second()
    return measure_copy(cluster, name) | load.summarize_since(first_second)


def return_zone(cluster: Cluster) -> Figures:
    """A zone is away, returns, and is followed by another node's death."""
    options = cluster.options
    zone, (victim, peer) = cluster.list_zone(0), cluster.list_zone(1)
    sources = [peer, *cluster.list_zone(2)]
    load = Load(cluster, options.outage_seconds + options.repair_seconds)
    cluster.kill_nodes(zone)
    outage_start_bytes = cluster.read_counter(sources, "io", "rchar")
    peer_memory_mb = []
    for _ in range(5):
        time.sleep(options.outage_seconds / 5)
        peer_memory_mb.append(cluster.read_counter([peer], "status", "RssAnon") * 1024 // MB)
    metrics = cluster.get_storage_nodes()[peer]["metrics"]
    initial_read_bytes = cluster.read_counter(sources, "io", "rchar")
    first_second = load.get_second()
    cluster.start_nodes(zone)
    time.sleep(2)
    cluster.kill_nodes([victim])
    cluster.wait_until_up(zone)
    read_bytes = cluster.read_counter(sources, "io", "rchar") - initial_read_bytes
    return {"peer_memory_mb": peer_memory_mb,
            "missed_mb": (metrics["log_bytes"] + metrics["cold_log_bytes"]) // MB,
            "received_mb":
                cluster.get_storage_nodes()[zone[0]]["metrics"]["copied_bytes_total"] // MB,
            # Includes the survivors' compactions and page reads.
            "read_mb_per_returning_node": read_bytes // len(zone) // MB,
            "outage_read_mb_per_second":
                round((initial_read_bytes - outage_start_bytes) / MB / options.outage_seconds, 1),
            "seconds": load.get_second() - first_second} | load.summarize_since(first_second)


SCENARIOS: dict[str, Callable[[Cluster], Figures]] = {
    "idle-repair": repair_idle,
    "loaded-repair": lambda cluster: repair_without_nodes(cluster, []),
    "zone-plus-one": lambda cluster: repair_without_nodes(cluster, cluster.list_zone(0)),
    "zone-returns": return_zone,
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quorate", type=Path, default=Path("build/release/quorate"))
    parser.add_argument("--base-port", type=int, default=25000)
    parser.add_argument("--node-gb", type=float, default=5)
    parser.add_argument("--mix", default="application")
    parser.add_argument("--rate", type=int, default=10_000, help="transactions per second")
    parser.add_argument("--clients", type=int, default=300)
    parser.add_argument("--writers", type=int, default=3)
    parser.add_argument("--outage-seconds", type=int, default=600)
    parser.add_argument("--repair-seconds", type=int, default=180,
                        help="how long the load runs after a repair has started")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    with start_quorate(options.quorate, options.base_port,
                       f"--writers={options.writers}") as server:
        cluster = Cluster(options, server)
        scale = max(round(options.node_gb * SCALE_PER_GB), 1)
        cluster.generator.run_command(f"load --mix {options.mix} --scale {scale}")
        for name in options.scenarios:
            figures = SCENARIOS[name](cluster)
            run_process(cluster.build_command("start"))
            cluster.wait_until_up(list(cluster.zones))
            cluster.generator.run_command(f"check --mix {options.mix}")
            print(json.dumps({"scenario": name} | figures), flush=True)
        run_process(cluster.build_command("verify"))


if __name__ == "__main__":
    main()
