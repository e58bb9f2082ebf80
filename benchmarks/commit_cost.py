#!/usr/bin/env python3
"""Measures where the CPU time of a commit goes.

Prints one line per load: commits/s, latencies in ms, and the microseconds of CPU per commit of the
clients and of each kind of server thread. "queued" is the time for which an event loop was runnable
but had no core. The nodes' warnings follow, which name stalls of a loop or of a disk.
"""

import argparse
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

from load_generator import LoadGenerator
from servers import start_quorate

WARMUP_SECONDS = 3
MAX_WARNING_COUNT = 10


def read_thread_seconds(roles: dict[int, str]) -> dict[str, float]:
    """Sums the threads of the processes in roles by role and thread name."""
    seconds = defaultdict[str, float](float)
    for process_id, role in roles.items():
        for task in Path(f"/proc/{process_id}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                running, queued, _ = map(int, (task / "schedstat").read_text().split())
                is_loop = task.name == str(process_id)
                name = "loop" if is_loop else (task / "comm").read_text().strip()
                seconds[f"{role}.{name}"] += running / 1e9
                seconds[f"{role}.queued"] += queued / 1e9 if is_loop else 0
    return seconds


def measure_load(generator: LoadGenerator, run_options: str, seconds: int) -> None:
    run = generator.measure_run(run_options, WARMUP_SECONDS, seconds,
                                lambda: read_thread_seconds(generator.servers[0].roles))
    report = run.report
    print(f"{report['commits_per_second']:.0f}/s p50={report['p50_ms']:.1f}"
          f" p99={report['p99_ms']:.1f} max={report['max_ms']:.0f}"
          f" client={report['client_cpu_us_per_commit']:.0f}",
          *(f"{name}={cost:.1f}" for name, cost in run.cpu_us_per_commit.items() if cost >= 0.1),
          flush=True)


def measure_cluster(options: argparse.Namespace, cluster_options: list[str]) -> None:
    with start_quorate(options.quorate, options.base_port, *cluster_options) as server:
        generator = LoadGenerator(options.quorate, [server])
        generator.run_command(
            f"load --mix {options.mix} --scale {options.scale} --regions {options.regions}")
        for load in options.loads:
            measure_load(generator, f"--mix {options.mix} --no-idempotency-keys {load}",
                         options.seconds)
        generator.run_command("check")
        warnings = sorted(line for log in server.directory.glob("logs/*")
                          for line in log.read_text().splitlines() if "warning" in line)
        print(f"{len(warnings)} warnings", *warnings[-MAX_WARNING_COUNT:], sep="\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("loads", nargs="+", metavar="OPTIONS",
                        help="those of `quorate bench run`, such as '--clients 900 --rate 80000'")
    parser.add_argument("--quorate", type=Path, default="build/release/quorate",
                        help="the binary to measure")
    parser.add_argument("--cluster", action="append", metavar="OPTIONS",
                        help="those of `quorate cluster start`; repeat it to compare clusters")
    parser.add_argument("--mix", default="freight")
    parser.add_argument("--scale", type=int, default=50)
    parser.add_argument("--regions", type=int, default=6)
    parser.add_argument("--seconds", type=int, default=8)
    parser.add_argument("--base-port", type=int, default=7000, help="the first of 100 free ports")
    options = parser.parse_args()
    for cluster_options in options.cluster or [""]:
        print(f"cluster start {cluster_options}", flush=True)
        measure_cluster(options, cluster_options.split())


if __name__ == "__main__":
    main()
