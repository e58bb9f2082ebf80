"""Runs `quorate bench` against the servers of servers.py."""

import json
import subprocess
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from servers import Server, run_process

# Returns the CPU seconds that each part of a system has used so far.
CpuReader = Callable[[], Mapping[str, float]]


@dataclass(frozen=True)
class Run:
    # The JSON output of `quorate bench run`.
    report: dict[str, Any]
    # By the parts of the CpuReader, within the measured interval.
    cpu_us_per_commit: dict[str, float]


@dataclass(frozen=True)
class LoadGenerator:
    binary: Path
    # Several servers are shards.
    servers: list[Server]

    def build_command(self, arguments: str, writer_offset: int = 0) -> list[str]:
        dsns = [f"--dsn={dsn}" for server in self.servers for dsn in server.list_dsns()]
        return [str(self.binary.resolve()), "bench", *arguments.split(),
                f"--ledger={self.servers[0].directory / 'bench-ledger.json'}",
                *dsns[writer_offset:], *dsns[:writer_offset]]

    def run_command(self, arguments: str) -> None:
        run_process(self.build_command(arguments))

    def measure_run(self, arguments: str, warmup_seconds: int, seconds: int, read_cpu: CpuReader,
                    writer_offset: int = 0) -> Run:
        """Region r uses writer r + writer_offset. Requires warmup_seconds >= 1."""
        command = self.build_command(
            f"run --warmup {warmup_seconds} --seconds {seconds} {arguments}", writer_offset)
        samples = []
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            # The run prints a line at the end of each second.
            for second, line in enumerate(process.stdout or (), 1):
                if second in (warmup_seconds, warmup_seconds + seconds):
                    samples.append(read_cpu())
        if process.returncode != 0:
            raise RuntimeError(f"bench run {arguments} exited with {process.returncode}")
        report = json.loads(line)
        commit_count = max(report["commits_per_second"] * seconds, 1)
        return Run(report, {part: 1e6 * (cpu_seconds - samples[0].get(part, 0)) / commit_count
                            for part, cpu_seconds in sorted(samples[1].items())})
