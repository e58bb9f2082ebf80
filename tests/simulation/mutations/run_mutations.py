#!/usr/bin/env python3
"""Removes each safety rule of docs/protocol.md in turn, and checks that the simulator notices."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path

MUTATIONS_PATH = Path(__file__).resolve().with_name("mutations.toml")
REPOSITORY = MUTATIONS_PATH.parents[3]
BUILD_INPUTS = ["CMakeLists.txt", "CMakePresets.json", "cmake", "src", "tests"]
BUILD_DIRECTORY = "build/release"


@dataclass(frozen=True)
class Mutation:
    rule: str
    effect: str
    file: str
    old: str
    new: str

    def apply_to(self, source: str) -> str:
        pattern = r"\s+".join(map(re.escape, self.old.split()))
        mutant, count = re.subn(pattern, lambda _: self.new, source)
        if count != 1:
            sys.exit(f"{self.rule}: src/{self.file} has {count} occurrences of {self.old!r}")
        return mutant


def load_mutations() -> list[Mutation]:
    """Exits unless every mutation applies and every labelled rule has one."""
    entries = tomllib.loads(MUTATIONS_PATH.read_text())["mutation"]
    mutations = [Mutation(**entry) for entry in entries]
    for mutation in mutations:
        mutation.apply_to((REPOSITORY / "src" / mutation.file).read_text())
    protocol = (REPOSITORY / "docs/protocol.md").read_text()
    rules = set(re.findall(r"^\| \*\*([A-Z]\d+)\*\* \|", protocol, re.MULTILINE))
    if unmatched := rules ^ {mutation.rule for mutation in mutations}:
        sys.exit(f"rules in only one of docs/protocol.md and mutations.toml: {sorted(unmatched)}")
    return mutations


@dataclass(frozen=True)
class Workspace:
    """A scratch copy of the repository."""

    directory: Path
    job_count: int
    seed_count: int

    def run_command(self, *command: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            command, cwd=self.directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
            text=True, errors="replace", check=False)

    def run_build_step(self, *command: str) -> None:
        result = self.run_command(*command)
        if result.returncode != 0:
            sys.exit(f"{' '.join(command)} failed:\n{result.stdout}")

    def create(self) -> None:
        for name in BUILD_INPUTS:
            if (REPOSITORY / name).is_dir():
                shutil.copytree(REPOSITORY / name, self.directory / name)
            else:
                shutil.copy(REPOSITORY / name, self.directory)
        # A mutant has unused variables and constant conditions.
        self.run_build_step("cmake", "--preset", "release", "-DCMAKE_CXX_FLAGS=-O2 -DNDEBUG -w",
                            "-DQUORATE_PROFILE=none")

    def find_failure(self) -> str | None:
        """Builds the copy, and describes its first failing scripted test or seed."""
        jobs = str(self.job_count)
        self.run_build_step("ninja", "-C", BUILD_DIRECTORY, "-j", jobs, "simulation_test")
        tests = self.run_command(
            "ctest", "--test-dir", f"{BUILD_DIRECTORY}/tests/simulation", "-j", jobs,
            "--timeout", "300", "--stop-on-failure",
            "--exclude-regex", "QuickSeeds|Determinism|Mutations|SimulatedBench")
        if test := re.search(r"^\s+\d+ - (.+)", tests.stdout, re.MULTILINE):
            return test[1]
        seeds = self.run_command(
            f"{BUILD_DIRECTORY}/quorate_simulator", "--seeds", str(self.seed_count),
            "--jobs", jobs, "--max-failures", "1")
        seed = re.search(r"^(seed \d+ failed: )(.* failed (?=\S))?(.*)", seeds.stdout, re.M)
        return seed[1] + seed[3] if seed else None

    def test_mutation(self, mutation: Mutation) -> str | None:
        path = self.directory / "src" / mutation.file
        source = path.read_text()
        path.write_text(mutation.apply_to(source))
        failure = self.find_failure()
        path.write_text(source)
        return failure


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rules", nargs="*", help="labels such as V2; by default, all")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--seeds", type=int, default=1000, help="the most seeds per mutation")
    parser.add_argument("--shard", type=int, nargs=2, default=(0, 1), metavar=("INDEX", "COUNT"),
                        help="run one of COUNT parts, to divide the work among machines")
    parser.add_argument("--dry-run", action="store_true", help="only check that each one applies")
    arguments = parser.parse_args()
    mutations = load_mutations()
    if arguments.dry_run:
        return 0
    if unknown := set(arguments.rules) - {mutation.rule for mutation in mutations}:
        parser.error(f"unknown rules: {sorted(unknown)}")
    if arguments.rules:
        mutations = [mutation for mutation in mutations if mutation.rule in arguments.rules]
    shard_index, shard_count = arguments.shard
    mutations = mutations[shard_index::shard_count]

    undetected_count = 0
    with tempfile.TemporaryDirectory(prefix="quorate-mutations-") as directory:
        workspace = Workspace(Path(directory), arguments.jobs, arguments.seeds)
        workspace.create()
        if failure := workspace.find_failure():
            sys.exit(f"the unmutated source fails: {failure}")
        for mutation in mutations:
            failure = workspace.test_mutation(mutation)
            undetected_count += not failure
            print(f"{mutation.rule} {mutation.effect}: {failure or 'NOT DETECTED'}", flush=True)
    print(f"{len(mutations) - undetected_count} of {len(mutations)} mutations detected")
    return 1 if undetected_count else 0


if __name__ == "__main__":
    sys.exit(main())
