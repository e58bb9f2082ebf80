#!/usr/bin/env python3
"""Runs workloads on an instrumented binary, and writes the profile that guides the compiler.

TPC-C and the `orm` mix are left out, so that they show the gain on workloads that it has not seen.
"""

import argparse
import os
from pathlib import Path

from interface_cases import list_cases
from load_generator import LoadGenerator
from servers import create_directory, run_process, start_quorate

# The options of `cluster start`, the mix, and the options of each `bench run`.
WORKLOADS = [
    ("--writer-threads 1", "application",
     ["", "--set quorate.on_conflict=replay", "--isolation read-committed"]),
    ("--writers 2 --writer-threads 2 --tls --cache-mb 32", "application", [""]),
    ("--zone-rtt-ms 1 --writer-threads 3", "application",
     ["--one-shot-classes hub_transfer,inspect"]),
    ("--zone-rtt-ms 1 --writer-threads 3", "services", ["", "", "--set quorate.on_conflict=wait"]),
    ("", "freight", [""]),
]


def run_workloads(binary: Path, base_port: int) -> None:
    for cluster_options, mix, runs in WORKLOADS:
        with start_quorate(binary, base_port, *cluster_options.split()) as server:
            generator = LoadGenerator(binary, [server])
            generator.run_command(f"load --mix {mix} --scale 3")
            for run_options in runs:
                generator.run_command(f"run --mix {mix} --clients 300 --seconds 4 {run_options}")
    with start_quorate(binary, base_port) as server:
        for case in list_cases():
            case.prepare(server)
            case.client(server)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="built with the preset `instrumented`")
    parser.add_argument("output_path", type=Path)
    parser.add_argument("--base-port", type=int, default=7000, help="the first of 100 free ports")
    arguments = parser.parse_args()
    with create_directory() as directory:
        os.environ["LLVM_PROFILE_FILE"] = f"{directory}/%p.profraw"
        run_workloads(arguments.binary, arguments.base_port)
        # A sparse profile omits the functions that did not run, so they are not optimized for size.
        run_process(["llvm-profdata-19", "merge", "--sparse", "--output",
                     arguments.output_path.resolve(), *directory.iterdir()])


if __name__ == "__main__":
    main()
