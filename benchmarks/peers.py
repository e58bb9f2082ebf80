#!/usr/bin/env python3
"""Measures Quorate and PostgreSQL alternately on the freight workload, through pgbench.

Prints one line per run: commits/s, p50 and p99 in ms, and the servers' CPU time per commit in
microseconds. Run it under taskset, so that servers and clients share the same cores.
"""

import argparse
import json
import re
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

REGION_COUNT = 6
NODE_COUNT = 6

# Six groups share the machine, so each gets 2 GB of shared_buffers and 1 GB of WAL.
SHARD_SCRIPT_EDITS = {"= 8GB": "= 2GB", "= 4GB": "= 1GB", "segment < 64": "segment < 16"}


@dataclass(frozen=True)
class Case:
    name: str
    mix: str
    client_count: int = 900
    mode: str = "one-shot"
    warmup_seconds: int = 2
    seconds: int = 8
    # Appended to each connection string.
    dsn_suffix: str = ""


# Each peer runs at the client count that gives it the highest throughput.
CASES = {
    "quorate": [
        Case("freight", "freight", warmup_seconds=4, seconds=30),
        Case("regional", "regional"),
        # The warm-up lets contended leaves split.
        Case("regional-int", "regional", mode="interactive", warmup_seconds=12),
        Case("freight-replay", "freight", mode="interactive",
             dsn_suffix=" options=-cquorate.on_conflict=replay"),
        Case("freight-int", "freight", mode="interactive"),
        Case("hot", "hot", seconds=4),
        Case("one-client", "freight", 1, warmup_seconds=1, seconds=3),
    ],
    "replicated": [
        Case("freight", "freight", 48, warmup_seconds=6),
        Case("regional", "regional", 192),
        Case("regional-int", "regional", 192, "interactive"),
        Case("freight-int", "freight", 48, "interactive"),
        Case("hot", "hot", 6, warmup_seconds=1, seconds=4),
        Case("one-client", "freight", 1, warmup_seconds=1, seconds=3),
    ],
    "unreplicated": [Case("freight", "freight", 48, warmup_seconds=8)],
    "sharded": [Case("regional", "regional", warmup_seconds=8)],
}


def run_process(*command: object) -> str:
    return subprocess.check_output([str(word) for word in command], text=True)


@dataclass(frozen=True)
class Database:
    options: argparse.Namespace
    system: str
    directory: Path
    dsns: list[str]

    def run_freight(self, *arguments: object, dsn_suffix: str = "") -> str:
        return run_process(self.options.workload / "freight", *arguments,
                           f"--ledger={self.directory / 'ledger.json'}",
                           *(f"--dsn={dsn}{dsn_suffix}" for dsn in self.dsns))

    def load_tables(self) -> None:
        self.run_freight("load", f"--scale={self.options.scale}")

    def check_invariants(self) -> None:
        self.run_freight("check")
        print(self.system, "check passed", flush=True)

    def measure_cases(self) -> None:
        for case in CASES[self.system]:
            if not re.fullmatch(self.options.cases, case.name):
                continue
            run = json.loads(self.run_freight(
                "run", f"--mix={case.mix}", f"--mode={case.mode}", f"--clients={case.client_count}",
                f"--warmup={case.warmup_seconds}", f"--seconds={case.seconds}",
                dsn_suffix=case.dsn_suffix).splitlines()[-1])
            server_cpu_us = run["cpu_us_per_commit"] - run["client_cpu_us_per_commit"]
            print(f"{self.system} {case.name} {run['commits_per_second']:.0f}/s"
                  f" p50={run['p50_ms']:.2f} p99={run['p99_ms']:.1f} cpu={server_cpu_us:.0f}"
                  f" retried={run['retried'] / sum(run['region_commits']):.1%}"
                  f" failed={run['failed']}", flush=True)


@contextmanager
def create_directory() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="quorate-peers-") as name:
        # Under root, PostgreSQL runs as another user.
        Path(name).chmod(0o711)
        yield Path(name)


@contextmanager
def start_quorate(options: argparse.Namespace) -> Iterator[Database]:
    with create_directory() as directory, ExitStack() as cleanup:
        data_option = f"--data-dir={directory / 'cluster'}"
        cleanup.callback(run_process, options.quorate, "cluster", "stop", data_option)
        run_process(options.quorate, "cluster", "start", data_option,
                    f"--base-port={options.base_port}")
        status = json.loads(
            run_process(options.quorate, "cluster", "status", data_option, "--json"))
        dsns = [node["dsn"] for node in status["nodes"] if node["role"] == "writer"]
        database = Database(options, "quorate", directory, dsns)
        database.load_tables()
        yield database
        database.check_invariants()


def write_shard_script(peers_directory: Path, output_directory: Path) -> Path:
    shutil.copy(peers_directory / "common.sh", output_directory)
    text = (peers_directory / "postgresql.sh").read_text()
    for original, replacement in SHARD_SCRIPT_EDITS.items():
        if original not in text:
            raise ValueError(f"{peers_directory}/postgresql.sh does not contain {original!r}")
        text = text.replace(original, replacement)
    script = output_directory / "postgresql.sh"
    script.write_text(text)
    script.chmod(0o755)
    return script


@contextmanager
def start_postgresql(options: argparse.Namespace, system: str) -> Iterator[Database]:
    is_sharded = system == "sharded"
    first_port = options.base_port + 100 * list(CASES).index(system)
    with create_directory() as directory, ExitStack() as cleanup:
        script = (write_shard_script(options.peers, directory) if is_sharded
                  else options.peers / "postgresql.sh")
        groups = [(directory / f"group{index}", first_port + NODE_COUNT * index,
                   1 if system == "unreplicated" else NODE_COUNT)
                  for index in range(REGION_COUNT if is_sharded else 1)]
        dsns = []
        for group in groups:
            cleanup.callback(run_process, script, "stop", *group)
            dsns.append(run_process(script, "start", *group).splitlines()[-1])
        for dsn in dsns[1:]:
            run_process("psql", "-Xq", "--file", options.workload / "schema.sql", dsn)
        database = Database(options, system, directory, dsns)
        database.load_tables()
        for group in groups:
            run_process(script, "optimize", *group)
        yield database
        # The check compares shared tables, which independent groups do not have.
        if not is_sharded:
            database.check_invariants()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path, help="the directory of `freight` and schema.sql")
    parser.add_argument("peers", type=Path, help="the directory of postgresql.sh and common.sh")
    parser.add_argument("systems", nargs="+", choices=CASES)
    parser.add_argument("--quorate", default="build/release/quorate", help="the binary to measure")
    parser.add_argument("--cases", default=".*", help="a regular expression for whole case names")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--scale", type=int, default=50)
    parser.add_argument("--base-port", type=int, default=7000, help="the first of 400 free ports")
    return parser.parse_args()


def main() -> None:
    options = parse_arguments()
    # Stops the servers on SIGTERM too.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as cleanup:
        # A peer takes about a minute to create, so it stays up, idle, between its rounds.
        peers = [cleanup.enter_context(start_postgresql(options, system))
                 for system in options.systems if system != "quorate"]
        for _ in range(options.rounds):
            for peer in peers:
                peer.measure_cases()
            if "quorate" in options.systems:
                with start_quorate(options) as database:
                    database.measure_cases()


if __name__ == "__main__":
    main()
