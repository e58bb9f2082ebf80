#!/usr/bin/env python3
"""Times each SQL feature and client interface on Quorate and on PostgreSQL 15, alternately.

Starts both servers in a temporary directory, and exits with 1 if their answers differ. A ratio
above 1 means that Quorate is faster, or that all its nodes together use less CPU time.
"""

import argparse
import re
import signal
import sys
from dataclasses import dataclass
from pathlib import Path
from statistics import median

from interface_cases import Case, list_cases
from servers import PostgresqlOptions, Server, start_postgresql, start_quorate

# The resolution of /proc/PID/stat.
MIN_CPU_SECONDS = 0.01


@dataclass(frozen=True)
class Sample:
    """The times are per operation. With several clients, that is the inverse of the throughput."""

    wall_ms: float
    cpu_ms: float
    answer: bytes


def measure_sample(case: Case, server: Server) -> Sample:
    case.prepare(server)
    start_cpu_seconds = server.read_cpu_seconds()
    run = case.client(server)
    cpu_seconds = max(server.read_cpu_seconds() - start_cpu_seconds, MIN_CPU_SECONDS)
    answer = run.answer + (server.execute_sql(case.check_sql) if case.check_sql else b"")
    return Sample(1000 * run.seconds / run.operation_count,
                  1000 * cpu_seconds / run.operation_count, answer)


def compare_servers(case: Case, quorate: Server, postgresql: Server, run_count: int) -> str:
    """Prints every run, and returns the row of the summary."""
    pairs = [(measure_sample(case, quorate), measure_sample(case, postgresql))
             for _ in range(run_count)]
    for actual, expected in pairs:
        print(f"{case.name:18} Quorate {actual.wall_ms:9.4f} ms, CPU {actual.cpu_ms:9.4f};"
              f" PostgreSQL {expected.wall_ms:9.4f} ms, CPU {expected.cpu_ms:9.4f}", flush=True)
        if actual.answer != expected.answer:
            sys.exit(f"{case.name}: Quorate returned {actual.answer[:300]!r},"
                     f" but PostgreSQL returned {expected.answer[:300]!r}")
    wall_ms = median(actual.wall_ms for actual, _ in pairs)
    speed_ratios = [expected.wall_ms / actual.wall_ms for actual, expected in pairs]
    cpu_ratio = median(expected.cpu_ms / actual.cpu_ms for actual, expected in pairs)
    return (f"{case.name:18} {wall_ms:8.4g} {median(speed_ratios):5.2f} {min(speed_ratios):5.2f}"
            f" {cpu_ratio:5.2f}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the quorate executable")
    parser.add_argument("--filter", default="", help="a regular expression for the case names")
    parser.add_argument("--runs", type=int, default=3, help="per case and server (default: 3)")
    parser.add_argument("--unreplicated", action="store_true",
                        help="PostgreSQL has no standbys, instead of waiting for 3 of 5")
    parser.add_argument("--writer-threads", type=int,
                        help="SQL threads of each writer (default: by core count)")
    parser.add_argument("--base-port", type=int, default=5700,
                        help="the first of 106 free ports (default: 5700)")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    cases = [case for case in list_cases() if re.search(arguments.filter, case.name)]
    # Stops the servers on SIGTERM too.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = PostgresqlOptions(standby_count=0 if arguments.unreplicated else 5)
    thread_count = arguments.writer_threads
    cluster_options = [f"--writer-threads={thread_count}"] if thread_count else []
    with (start_quorate(arguments.binary, arguments.base_port, *cluster_options) as quorate,
          start_postgresql(arguments.base_port + 100, options) as postgresql):
        rows = [compare_servers(case, quorate, postgresql, arguments.runs) for case in cases]
    print(f"\n{'case':18} {'ms':>8} speed worst   CPU", *rows, sep="\n")


if __name__ == "__main__":
    main()
