#!/usr/bin/env python3
"""Measures contention and failure scenarios on local clusters with `quorate bench`.

Prints one line per run, and checks every invariant after each group of runs.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ZONES = "--zone-rtt-ms 1"
RATE = "--rate 40000"
COUNTER = "--mix hot --rate 2000"
REPLAY = "--mode interactive --set quorate.on_conflict=replay"
HOT_CLASSES = ("hub_transfer", "inspect")
INTERACTIVE = "--mix regional --mode interactive"
# Lets contended leaves split.
SPLIT_WARMUP_SECONDS = 12
SPLIT_REQUESTS = "contention.requested_split"
HARSH_SCHEMA = "--with serial-keys,random-index,status-index,upserts,tracking"
# Added between each writer and half of the replicas, so that close attempts split the vote.
SPLIT_DELAY_MS = 2
# The events occur at the start of these seconds of a run, which count from 1.
KILL_SECOND = 3
RESTART_SECOND = 7


@dataclass
class Cluster:
    options: argparse.Namespace
    directory: str

    def run_command(self, arguments: str) -> str:
        words = arguments.split()
        command = [self.options.quorate, *words[:2], "--data-dir", self.directory, *words[2:]]
        return subprocess.check_output(command, text=True)

    def list_nodes(self) -> list[dict[str, Any]]:
        return list(json.loads(self.run_command("cluster status --json"))["nodes"])

    def restart(self, arguments: str) -> None:
        self.run_command("cluster stop")
        self.run_command(f"cluster start {arguments}")

    def kill(self, *names: str) -> None:
        for node in self.list_nodes():
            if node["name"] in names:
                os.kill(node["pid"], signal.SIGKILL)

    def force_split_votes(self, *halves: str) -> None:
        """Delays the messages from half of the writers to each half of the replicas."""
        for writers, peers in zip(("writer-1,writer-2,writer-3", "writer-4,writer-5,writer-6"),
                                  halves):
            self.run_command(f"cluster fault delay {writers} --peers {peers} --ms {SPLIT_DELAY_MS}")

    def read_counters(self) -> Counter[str]:
        """Returns the sums of the writers' counters."""
        counters = Counter[str]()
        for node in self.list_nodes():
            if node["role"] == "writer" and node["state"] == "up":
                query = "SELECT name, value FROM quorate_counters"
                rows = subprocess.check_output(
                    ["psql", "-XAt", node["dsn"], "-c", query], text=True
                )
                counters.update({row.split("|")[0]: int(row.split("|")[1]) for row in rows.split()})
        return counters

    def measure(self, label: str, arguments: str, warmup_seconds: int = 2) -> float:
        """Prints the results of one run, and returns its commits per second."""
        command = (
            f"bench run --data-dir {self.directory} --no-idempotency-keys "
            f"--seconds {self.options.seconds} --warmup {warmup_seconds} {arguments}"
        ).split()
        first_counters = initial_counters = self.read_counters()
        with subprocess.Popen(
            [self.options.quorate, *command], stdout=subprocess.PIPE, text=True
        ) as load:
            for second, line in enumerate(load.stdout or (), 1):
                # A second early, so that the queries do not disturb the measured interval.
                if second == warmup_seconds - 1:
                    initial_counters = self.read_counters()
        if load.returncode != 0:
            raise subprocess.CalledProcessError(load.returncode, load.args)
        final_counters = self.read_counters()
        counters = final_counters - initial_counters
        counters[SPLIT_REQUESTS] = final_counters[SPLIT_REQUESTS] - first_counters[SPLIT_REQUESTS]
        run = json.loads(line)
        print(label, *describe_run(run, counters), flush=True)
        return float(run["commits_per_second"])

    def measure_failure(self, label: str, arguments: str, *names: str) -> None:
        """Kills nodes under load, restarts them, and prints each second's p99."""
        command = ["bench", "run", "--data-dir", self.directory,
                   *f"{RATE} --seconds 12 --warmup 3 {arguments}".split()]
        latencies = []
        with subprocess.Popen(
            [self.options.quorate, *command], stdout=subprocess.PIPE, text=True
        ) as load:
            for line in load.stdout or ():
                if progress := re.match(r" *(\d+) s .* p99 +([\d.]+) ms", line):
                    latencies.append(round(float(progress[2])))
                    if int(progress[1]) == KILL_SECOND - 1:
                        self.kill(*names)
                    elif int(progress[1]) == RESTART_SECOND - 1:
                        self.run_command("cluster start")
        if load.returncode != 0:
            raise subprocess.CalledProcessError(load.returncode, load.args)
        run = json.loads(line)
        print(label, f"kill_second={KILL_SECOND} restart_second={RESTART_SECOND} p99/s", *latencies,
              f"{run['commits_per_second']:.0f}/s failed={run['failed']}", flush=True)

    def measure_reconnection(self, label: str, arguments: str) -> None:
        """Kills a writer, and prints the longest time that one of its clients went unserved."""
        command = f"bench run --data-dir {self.directory} --seconds 12 {arguments}".split()
        start_time = time.monotonic()
        with subprocess.Popen(
            [self.options.quorate, *command, "--warmup", "0"], stdout=subprocess.PIPE, text=True
        ) as load:
            for line in load.stdout or ():
                if re.match(rf" *{KILL_SECOND - 1} s ", line):
                    opening_seconds = time.monotonic() - start_time - (KILL_SECOND - 1)
                    self.kill("writer-1")
        if load.returncode != 0:
            raise subprocess.CalledProcessError(load.returncode, load.args)
        self.run_command("cluster start")
        run = json.loads(line)
        print(label, f"opening={opening_seconds:.1f}s failovers={run['failovers']}",
              f"max={run['max_ms']:.0f} failed={run['failed']}", flush=True)

    def print_memory(self) -> None:
        """Prints the largest current and peak resident set of a writer and of a storage node."""
        nodes = self.list_nodes()
        for role in ("writer", "storage"):
            statuses = "".join(Path(f"/proc/{node['pid']}/status").read_text()
                               for node in nodes if node["role"] == role)
            current_mib, peak_mib = (
                max(map(int, re.findall(rf"{field}:\s+(\d+)", statuses))) // 1024
                for field in ("VmRSS", "VmHWM")
            )
            print(f"memory {role} rss={current_mib}MiB peak={peak_mib}MiB", flush=True)


def describe_run(run: dict[str, Any], counters: Counter[str]) -> Iterator[str]:
    classes = run["classes"]
    yield f"{run['commits_per_second']:.0f}/s p50={run['p50_ms']:.1f} p99={run['p99_ms']:.1f}"
    if hot_latencies := [classes[name]["p99_ms"] for name in HOT_CLASSES if name in classes]:
        yield f"hot={max(hot_latencies):.0f}"
    if "bulk_update" in classes:
        bulk = classes["bulk_update"]
        yield f"bulk={bulk['max_ms']:.0f} short_max={classes['scan']['max_ms']:.0f}"
    yield f"aborts={counters['commit.aborted_attempt'] / counters['commit.committed_attempt']:.2%}"
    if run["mix"] in ("hot", "counters"):
        yield f"split_votes={counters['commit.split_vote']}"
    elif counters[SPLIT_REQUESTS]:
        yield f"leaf_splits={counters[SPLIT_REQUESTS]}"
    if run["retried"]:
        yield f"40001={run['retried'] / (run['commits_per_second'] * run['seconds']):.1%}"
    if run["failed"]:
        yield f"failed={run['failed']}"
    if run["mix"] == "hot":
        commits = run["writer_commits"]
        yield f"max={run['max_ms']:.0f} min_share={min(commits) * len(commits) / sum(commits):.0%}"


@contextmanager
def create_cluster(
    options: argparse.Namespace, start: str, features: str = "", scale: int | None = None
) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="quorate-scenarios-") as directory:
        cluster = Cluster(options, str(Path(directory, "cluster")))
        try:
            cluster.run_command(f"cluster start --base-port {options.base_port} {start}")
            cluster.run_command(f"bench load --scale {scale or options.scale} {features}")
            yield cluster
            cluster.run_command("bench check")
            print("check passed", flush=True)
        finally:
            cluster.run_command("cluster stop")


def measure_contention(options: argparse.Namespace) -> None:
    with create_cluster(options, ZONES) as cluster:
        cluster.measure("counter", COUNTER)
        cluster.measure("counter-closed", "--mix hot")
        cluster.measure("counter-replay", f"{COUNTER} {REPLAY}")
        cluster.measure("counter-interactive", "--mix hot --clients 60 --mode interactive")
        cluster.measure("counter-mixed", "--mix hot --clients 60 --interactive-percent 10")
        cluster.measure("freight", RATE, 4)
        cluster.measure("freight-closed", "")
        cluster.measure("bulk", "--rate 10000 --bulk-update-interval 2")
        cluster.measure("interactive", f"{INTERACTIVE} --rate 20000", SPLIT_WARMUP_SECONDS)
        cluster.measure("freight-interactive", "--mode interactive", 4)
        cluster.measure("single", "--routing single", 4)
        cluster.measure("random", "--routing random", 4)


def measure_degraded(options: argparse.Namespace) -> None:
    with create_cluster(options, f"{ZONES} --segments 200") as cluster:
        cluster.measure("healthy", RATE, 6)
        cluster.restart(f"{ZONES} --cache-lag-ms 50")
        cluster.measure("cache-lag", RATE, 6)
        cluster.restart(f"{ZONES} --slow-storage-ms 100")
        cluster.measure("slow-replica", RATE, 6)
        cluster.restart(ZONES)
        cluster.kill("storage-3", "storage-6")
        cluster.measure("zone-down", RATE, 6)
        cluster.measure("zone-down-counter", COUNTER)


def measure_split_votes(options: argparse.Namespace) -> None:
    def measure_counters(label: str) -> None:
        cluster.measure(f"{label}-counter", COUNTER)
        # Writers take turns on one busy counter, so few of its votes split. These are each too
        # quiet for that.
        cluster.measure(f"{label}-100-counters", "--mix counters --rate 2000", 3)

    with create_cluster(options, ZONES, scale=1) as cluster:
        cluster.force_split_votes("storage-1,storage-2,storage-3", "storage-4,storage-5,storage-6")
        measure_counters("3-3")
        cluster.run_command("cluster fault heal")
        cluster.force_split_votes("storage-1,storage-2", "storage-4,storage-5")
        cluster.kill("storage-3", "storage-6")
        measure_counters("2-2")


def measure_schemas(options: argparse.Namespace) -> None:
    scale = min(options.scale, 20)
    with create_cluster(options, ZONES, scale=scale) as cluster:
        cluster.measure("no-timestamp-index", "", 4)
    with create_cluster(options, ZONES, "--with timestamp-index", scale) as cluster:
        cluster.measure("timestamp-index", "", 4)
    with create_cluster(options, ZONES, HARSH_SCHEMA, scale) as cluster:
        cluster.measure("harsh-interactive", f"{INTERACTIVE} --rate 10000", SPLIT_WARMUP_SECONDS)
        cluster.measure("harsh-interactive-closed", INTERACTIVE, 6)
        cluster.measure("harsh", "--weight track=10 --region-skew 0.5", 6)


def measure_failures(options: argparse.Namespace) -> None:
    with create_cluster(options, "") as cluster:
        cluster.measure_failure("kill-storage", "", "storage-1")
        for suffix, arguments in (("-standby", "--standby-connections"), ("", "")):
            cluster.measure_failure(f"kill-writer{suffix}", arguments, "writer-1")
            cluster.measure_failure(f"kill-zone{suffix}", arguments,
                                    "storage-3", "storage-6", "writer-3", "writer-6")


def measure_connections(options: argparse.Namespace) -> None:
    with create_cluster(options, "--tls") as cluster:
        cluster.measure_reconnection("reconnect-1500-of-9000", f"--clients 9000 {RATE}")


def measure_load(options: argparse.Namespace) -> None:
    with create_cluster(options, "") as cluster:
        peak_rate = cluster.measure("closed", "", 4)
        for rate in (10, 40, 80, 100, 120):
            cluster.measure(f"rate-{rate}k", f"--rate {rate}000")
        cluster.print_memory()
        cluster.measure("overload", f"--rate {2 * peak_rate:.0f}")
        cluster.print_memory()


GROUPS: dict[str, Callable[[argparse.Namespace], None]] = {
    "contention": measure_contention,
    "degraded": measure_degraded,
    "split-votes": measure_split_votes,
    "schemas": measure_schemas,
    "failures": measure_failures,
    "connections": measure_connections,
    "load": measure_load,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("groups", nargs="+", choices=GROUPS)
    parser.add_argument("--quorate", default="build/release/quorate", help="the binary to measure")
    parser.add_argument("--seconds", type=int, default=5, help="the measured interval of a run")
    parser.add_argument("--scale", type=int, default=50)
    parser.add_argument("--base-port", type=int, default=7000)
    options = parser.parse_args()
    for name in options.groups:
        GROUPS[name](options)


if __name__ == "__main__":
    main()
