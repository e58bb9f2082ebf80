#!/usr/bin/env python3
"""Measures where the CPU time of a freight commit goes, through pgbench.

Prints one line per load: commits/s, latencies in ms, and the microseconds of CPU per commit of the
clients and of each kind of server thread. "queued" is the time for which an event loop was runnable
but had no core. The nodes' warnings follow, which name stalls of a loop or of a disk.
"""

import argparse
import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from peers import Database, run_process, start_quorate

WARMUP_SECONDS = 3
MAX_WARNING_COUNT = 10


def read_thread_nanoseconds(roles: dict[int, str]) -> Counter[str]:
    """Sums the threads of the processes in roles by role and thread name."""
    nanoseconds: Counter[str] = Counter()
    for process_id, role in roles.items():
        for task in Path(f"/proc/{process_id}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                running, queued, _ = map(int, (task / "schedstat").read_text().split())
                is_loop = task.name == str(process_id)
                name = "loop" if is_loop else (task / "comm").read_text().strip()
                nanoseconds[f"{role}.{name}"] += running
                nanoseconds[f"{role}.queued"] += queued if is_loop else 0
    return nanoseconds


def measure_load(database: Database, roles: dict[int, str], load: str) -> None:
    mix, seconds, *rate = load.split(":")
    with ThreadPoolExecutor(1) as executor:
        output = executor.submit(database.run_freight, "run", f"--mix={mix}",
                                 f"--warmup={WARMUP_SECONDS}", f"--seconds={seconds}",
                                 *(f"--rate={value}" for value in rate))
        time.sleep(WARMUP_SECONDS)
        before = read_thread_nanoseconds(roles)
        time.sleep(int(seconds))
        nanoseconds = read_thread_nanoseconds(roles) - before
    run = json.loads(output.result().splitlines()[-1])
    costs = {name: value / 1000 / int(seconds) / run["commits_per_second"]
             for name, value in sorted(nanoseconds.items())}
    print(f"{load} {run['commits_per_second']:.0f}/s p50={run['p50_ms']:.1f}"
          f" p99={run['p99_ms']:.1f} max={run['max_ms']:.0f}"
          f" client={run['client_cpu_us_per_commit']:.0f}",
          *(f"{name}={cost:.1f}" for name, cost in costs.items() if cost >= 0.1), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path, help="the directory of `freight`")
    parser.add_argument("loads", nargs="+", metavar="MIX:SECONDS[:RATE]")
    parser.add_argument("--quorate", default="build/release/quorate", help="the binary to measure")
    parser.add_argument("--scale", type=int, default=50)
    parser.add_argument("--base-port", type=int, default=7000, help="the first of 100 free ports")
    options = parser.parse_args()
    with start_quorate(options) as database:
        directory = database.directory / "cluster"
        status = json.loads(
            run_process(options.quorate, "cluster", "status", f"--data-dir={directory}", "--json"))
        for load in options.loads:
            measure_load(database, {node["pid"]: node["role"] for node in status["nodes"]}, load)
        warnings = sorted(line for log in directory.glob("logs/*")
                          for line in log.read_text().splitlines() if "warning" in line)
        print(f"{len(warnings)} warnings", *warnings[-MAX_WARNING_COUNT:], sep="\n")


if __name__ == "__main__":
    main()
