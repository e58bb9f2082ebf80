#!/usr/bin/env python3
"""Measures builds of Quorate and PostgreSQL alternately, with `quorate bench`.

Prints a line per run, checks the invariants of each database, and ends with a summary that lists
each figure for every round. Run it under taskset, so that servers and clients share their cores.
"""

import argparse
import os
import re
import signal
import sys
from collections import defaultdict
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from statistics import median

from comparisons import COMPARISONS, Case
from load_generator import LoadGenerator, Run
from rate_search import TARGET_P99_MS, find_highest_rate
from servers import (POSTGRESQL_PROGRAMS, PostgresqlOptions, Server, run_process, start_postgresql,
                     start_quorate, wait_for_standbys)

# The shard count of each PostgreSQL system, and the standby count of each shard.
PEERS = {"postgresql": (1, 5), "unreplicated": (1, 0), "sharded": (6, 5)}
# With enable_seqscan, statements that were prepared on empty tables would keep scanning them.
POSTGRESQL_SETTINGS = """
autovacuum_naptime = 5s
autovacuum_vacuum_cost_limit = 2000
enable_seqscan = off
"""
# Free space in the pages of these tables lets PostgreSQL update rows without index entries.
FILL_FACTORS = {"shipments": 90, "accounts": 80, "parcels": 80, "stock": 90, "customer": 90,
                "district": 10, "warehouse": 10}
# Both the warm-up and the measured interval of a run that tries a client count.
SELECTION_SECONDS = 2


def describe_settling_time(run: Run) -> str:
    """Returns the time from the start of an open loop until it keeps its rate and latency."""
    timeline = run.report["timeline"]
    seconds = max((second for second, entry in enumerate(timeline, 1)
                   if entry["p99_ms"] > TARGET_P99_MS
                   or entry["commits"] + entry["reads"] < 0.95 * run.report["rate"]), default=0)
    return f"{seconds}s" if seconds < len(timeline) else "no"


def get_rate(run: Run) -> float:
    """Returns the new orders per second of TPC-C, and otherwise the commits per second."""
    return float(run.report["classes"].get("new_order", run.report)["commits_per_second"])


def describe_load(run: Run) -> str:
    rate = run.report["rate"]
    return f"({run.report['seconds']} s {f'at {rate:.0f}/s' if rate else 'closed loop'})"


def describe_runs(runs: list[Run]) -> str:
    def join_field(name: str) -> str:
        values = (run.report[name] for run in runs)
        return ",".join(f"{value:.0f}" if value >= 10 else f"{value:.2g}" for value in values)

    words = [f"c{runs[0].report['clients']}",
             ",".join(f"{get_rate(run):.0f}" for run in runs) + "/s",
             f"p99={join_field('p99_ms')}",
             f"cpu={median(run.cpu_us_per_commit['servers'] for run in runs):.0f}"]
    if any(run.report["retried"] != run.report["failed"] for run in runs):
        words.append(f"40001={join_field('retried_percent')}%")
    if any(run.report["failed"] for run in runs):
        words.append(f"failed={join_field('failed_percent')}%")
    if runs[0].report["rate"]:
        words.append(f"settled={','.join(map(describe_settling_time, runs))}")
    return " ".join(words)


def finish_background_work(server: Server) -> None:
    server.execute_sql("VACUUM (FREEZE, ANALYZE)", "CHECKPOINT")
    wait_for_standbys(server)
    os.sync()


def optimize_tables(server: Server) -> None:
    tables = server.execute_sql("SELECT relname FROM pg_stat_user_tables").decode().split()
    for table in FILL_FACTORS.keys() & tables:
        server.execute_sql(f"ALTER TABLE {table} SET (fillfactor = {FILL_FACTORS[table]})",
                           f"VACUUM FULL {table}")
    finish_background_work(server)


def count_pages(binary: Path, server: Server) -> int:
    output = run_process([binary, "cluster", "verify", "--data-dir", server.directory])
    return sum(map(int, re.findall(rb"(\d+) pages", output)))


class Measurement:
    """The runs of one comparison."""

    def __init__(self, name: str, options: argparse.Namespace) -> None:
        self.name = name
        self.comparison = COMPARISONS[name]
        self.options = options
        # By the system's label and the case's name.
        self.runs = defaultdict[str, list[Run]](list)
        self.page_counts: list[str] = []

    def select_cases(self, cases: list[Case]) -> list[Case]:
        return [case for case in cases if re.fullmatch(self.options.cases, case.name)
                and not (self.options.find_rate and "--rate" in case.run_options)]

    def load_tables(self, servers: list[Server]) -> LoadGenerator:
        generator = LoadGenerator(self.options.bench, servers)
        size = (f"--warehouses {self.options.warehouses}" if "tpcc" in self.comparison.mix
                else f"--scale {self.options.scale} --connections 2")
        generator.run_command(
            f"load --mix {self.comparison.mix} {size} {self.options.load_options}")
        return generator

    @contextmanager
    def start_peer(self, system: str) -> Iterator[LoadGenerator]:
        shard_count, standby_count = PEERS[system]
        # Shards share the memory and the disk of one machine.
        divisor = min(shard_count, 4)
        options = PostgresqlOptions(
            self.options.postgresql_programs.resolve(), standby_count, self.options.zone_rtt_ms,
            max_connections=1000, shared_buffers_mb=8192 // divisor,
            wal_mb=self.options.wal_mb // divisor, settings=POSTGRESQL_SETTINGS)
        first_port = self.options.base_port + 200 + 12 * list(PEERS).index(system)
        with ExitStack() as cleanup:
            servers = [cleanup.enter_context(start_postgresql(first_port + 12 * index, options))
                       for index in range(shard_count)]
            # The loader creates the tables only on the first server.
            for server in servers[1:]:
                LoadGenerator(self.options.bench, [server]).run_command("load --scale 1")
                server.execute_sql("TRUNCATE depots, routes, accounts, shipments")
            generator = self.load_tables(servers)
            for server in servers:
                optimize_tables(server)
            yield generator
            # The check compares tables that shards do not share.
            if shard_count == 1:
                generator.run_command("check")

    def measure_case(self, label: str, generator: LoadGenerator, case: Case) -> None:
        def measure_run(client_count: int, rate: float, warmup_seconds: int, seconds: int) -> Run:
            run = generator.measure_run(
                f"--mix {self.comparison.mix} --clients {client_count} --no-idempotency-keys "
                f"--timeout-ms 60000 {self.comparison.run_options} {case.run_options} "
                f"{self.options.run_options} {f'--rate {rate:.0f}' if rate else ''}",
                warmup_seconds, seconds,
                lambda: {"servers": sum(server.read_cpu_seconds() for server in generator.servers)},
                case.writer_offset)
            conflicts = run.report["conflict_percent"]
            print(self.name, label, case.name, describe_load(run), describe_runs([run]),
                  *(f"[{percent}% {cause}]" for cause, percent in conflicts.items()), flush=True)
            return run

        def measure_short_run(client_count: int, rate: float = 0) -> Run:
            return measure_run(client_count, rate, SELECTION_SECONDS, SELECTION_SECONDS)

        def measure_full_run(client_count: int, rate: float = 0) -> Run:
            # The writes of a search would otherwise cause a checkpoint during this run.
            if rate and label in PEERS:
                for server in generator.servers:
                    finish_background_work(server)
            return measure_run(client_count, rate, self.options.warmup,
                               self.options.seconds or case.seconds)

        runs = self.runs[f"{label} {case.name}"]
        counts = ((runs[0].report["clients"],) if runs
                  else tuple(self.options.clients or case.client_counts))
        if self.options.find_rate:
            runs.append(find_highest_rate(counts, measure_short_run, measure_full_run))
        elif len(counts) > 1:
            runs.append(measure_full_run(
                max(counts, key=lambda count: get_rate(measure_short_run(count)))))
        else:
            runs.append(measure_full_run(counts[0]))

    def compare_page_counts(self, label: str, binary: Path, server: Server) -> None:
        backup = server.directory / "backup"
        run_process([binary, "backup", "--data-dir", server.directory, "--output", backup])
        with start_quorate(binary, self.options.base_port + 100) as copy:
            run_process([binary, "restore", "--data-dir", copy.directory, "--input", backup])
            count, loaded_count = count_pages(binary, server), count_pages(binary, copy)
        self.page_counts.append(f"{label} pages {count}/{loaded_count}={count / loaded_count:.2f}")

    def measure_quorate(self, label: str, binary: Path) -> None:
        zone_rtt_ms = max(self.options.zone_rtt_ms, self.comparison.min_zone_rtt_ms)
        with start_quorate(binary, self.options.base_port, f"--zone-rtt-ms={zone_rtt_ms}",
                           *self.comparison.cluster_options.split(),
                           *self.options.cluster_options.split()) as server:
            generator = self.load_tables([server])
            for case in self.select_cases(self.comparison.quorate_cases):
                self.measure_case(label, generator, case)
            generator.run_command("check")
            if self.comparison.counts_pages:
                self.compare_page_counts(label, binary, server)

    def measure_rounds(self) -> None:
        peer_cases = self.select_cases(self.comparison.postgresql_cases)
        binaries = [Path(system) for system in self.options.systems if system not in PEERS]
        with ExitStack() as cleanup:
            # A peer takes about a minute to create, so it stays up, idle, between its rounds.
            peers = {system: cleanup.enter_context(self.start_peer(system))
                     for system in self.options.systems if system in PEERS and peer_cases}
            for _ in range(self.options.rounds):
                for number, binary in enumerate(binaries, 1):
                    self.measure_quorate(f"q{number}", binary.resolve())
                for system, generator in peers.items():
                    for case in peer_cases:
                        self.measure_case(system, generator, case)
                    # Otherwise the peer would do this work during the next system's runs.
                    for server in generator.servers:
                        finish_background_work(server)

    def list_summary_lines(self) -> list[str]:
        return [*self.page_counts,
                *(f"{key} {describe_runs(runs)}" for key, runs in self.runs.items() if runs)]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_argument = parser.add_argument
    add_argument("comparisons", nargs="+", choices=COMPARISONS)
    add_argument("--systems", nargs="+", default=["build/release/quorate", "postgresql"],
                 help=f"quorate executables, reported as q1, q2, ..., and any of {list(PEERS)}")
    add_argument("--bench", type=Path, default="build/release/quorate", help="the load generator")
    add_argument("--postgresql-programs", type=Path, default=POSTGRESQL_PROGRAMS,
                 help="the directory of initdb and pg_ctl")
    add_argument("--cases", default=".*", help="a regular expression for whole case names")
    add_argument("--find-rate", action="store_true",
                 help=f"replaces each closed loop by the highest rate at a p99 of {TARGET_P99_MS} "
                      "ms, and skips the cases that have a fixed rate")
    add_argument("--clients", type=int, nargs="+", help="replaces the client counts of each case")
    add_argument("--load-options", default="", help="further options of `bench load`")
    add_argument("--run-options", default="", help="further options of `bench run`")
    add_argument("--cluster-options", default="", help="further options of `cluster start`")
    add_argument("--zone-rtt-ms", type=float, default=0, help="the round trip between zones")
    add_argument("--rounds", type=int, default=3, help="runs of each case")
    add_argument("--seconds", type=int, help="replaces the measured interval of each case")
    add_argument("--warmup", type=int, default=3, help="seconds before the measured interval")
    add_argument("--scale", type=int, default=50, help="of every mix except TPC-C")
    add_argument("--warehouses", type=int, default=48, help="of TPC-C")
    add_argument("--wal-mb", type=int, default=4096, help="the WAL size of each PostgreSQL node")
    add_argument("--base-port", type=int, default=7000, help="the first of 300 free ports")
    options = parser.parse_args()
    if options.warmup < 1:
        parser.error("--warmup must be at least 1")
    if "sharded" in options.systems and set(options.comparisons) != {"regional"}:
        parser.error("shards can run only the comparison 'regional'")
    return options


def main() -> None:
    options = parse_arguments()
    # Stops the servers on SIGTERM too.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    summary = []
    exit_code = 0
    for name in options.comparisons:
        measurement = Measurement(name, options)
        outcome = "check passed" + (" (shards unchecked)" if "sharded" in options.systems else "")
        try:
            measurement.measure_rounds()
        except RuntimeError as error:
            print(error, flush=True)
            outcome, exit_code = f"FAILED: {str(error).strip()[-150:]}", 1
        summary += [f"== {name}: {outcome}", *measurement.list_summary_lines()]
    print("", *summary, sep="\n")
    sys.exit(exit_code)


if __name__ == "__main__":
    main()
