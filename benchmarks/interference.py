#!/usr/bin/env python3
"""Measures how much other work delays freight commits that share no row with it.

Prints one line per case: the freight rate and latencies in ms, the epochs that writers lost, and
for each background activity how many statements completed and how long the slowest one took.
"""

import argparse
import itertools
import json
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from load_generator import LoadGenerator
from servers import POSTGRESQL_PROGRAMS, Server, run_process, start_quorate

WARMUP_SECONDS = 1
TABLE_COUNT = 10_000
TABLES_PER_TRANSACTION = 500


@dataclass(frozen=True)
class Activity:
    """A statement that some connections repeat. {count} in it is the number of the repetition."""
    statement: str
    connection_count: int = 1
    writer_index: int = 0
    pause_seconds: float = 0


@dataclass(frozen=True)
class Case:
    setup: list[str]
    activities: dict[str, Activity]
    # Overrides a shorter --seconds.
    min_seconds: int = 0


def create_table(name: str, row_count: int) -> list[str]:
    return [f"CREATE TABLE {name} (id bigint PRIMARY KEY, total bigint, token uuid, note text)",
            f"INSERT INTO {name} SELECT id, 0, gen_random_uuid(), repeat(md5(id::text), 3) "
            f"FROM generate_series(1, {row_count}) AS id"]


def update_random_rows(table: str, row_count: int) -> Activity:
    return Activity(f"UPDATE {table} SET total = total + 1 "
                    f"WHERE id = (SELECT (random() * {row_count})::bigint)",
                    connection_count=4, writer_index=1, pause_seconds=0.005)


CASES = {
    "alone": Case([], {}),
    "cpu-queries": Case(create_table("joined", 3000), {"joins": Activity(
        "SELECT count(*) FROM joined a, joined b WHERE (a.id + b.id) % 7 = 0", 8)}),
    "jsonb-agg": Case(create_table("aggregated", 100_000), {"aggregates": Activity(
        "SELECT jsonb_array_length(jsonb_agg(jsonb_build_object('id', id, 'note', note))) "
        "FROM aggregated")}),
    "sorts": Case(create_table("sorted", 300_000), {"sorts": Activity(
        "SELECT * FROM sorted ORDER BY note OFFSET 299999", 64)}),
    "ddl": Case(
        [";".join(f"CREATE TABLE idle_{first + index} (id bigint PRIMARY KEY)"
                  for index in range(TABLES_PER_TRANSACTION))
         for first in range(0, TABLE_COUNT, TABLES_PER_TRANSACTION)],
        {"creates": Activity("CREATE TABLE created_{count} (id bigint PRIMARY KEY)",
                             pause_seconds=0.1)}),
    "update-all": Case(create_table("updated", 1_000_000), {
        "updates": Activity("UPDATE updated SET total = total + 1"),
        "short": update_random_rows("updated", 1_000_000)}),
    "delete": Case([*create_table("purged", 1_000_000), "CREATE INDEX ON purged (token)"], {
        "deletes": Activity("DELETE FROM purged WHERE id <= 250000 * ({count} + 1)",
                            pause_seconds=1),
        "inserts": Activity("INSERT INTO purged VALUES (1e9 + {count}, 0, gen_random_uuid(), '')",
                            writer_index=1, pause_seconds=0.005)}),
    "long-batch": Case(create_table("batched", 1000), {
        "batches": Activity(r"UPDATE batched SET total = total + 1\; SELECT pg_sleep(30)"),
        "short": update_random_rows("batched", 1000)}, min_seconds=95),
    "scan": Case(create_table("scanned", 2_000_000), {
        "scans": Activity("SELECT max(note), sum(total) FROM scanned", writer_index=2),
        "short": update_random_rows("scanned", 2_000_000)}),
}


def repeat_statement(psql: subprocess.Popen[bytes], activity: Activity, stop: threading.Event,
                     durations: list[float]) -> None:
    assert psql.stdin and psql.stdout
    for count in itertools.count():
        start_time = time.monotonic()
        psql.stdin.write(f"{activity.statement.format(count=count)};\n\\echo\n".encode())
        if not psql.stdout.readline():
            raise RuntimeError(f"psql exited during {activity.statement!r}")
        durations.append(time.monotonic() - start_time)
        if stop.wait(activity.pause_seconds):
            return


@contextmanager
def run_activities(server: Server, case: Case) -> Iterator[dict[str, list[float]]]:
    """Yields the durations of each activity's completed statements, in seconds."""
    durations: dict[str, list[float]] = {name: [] for name in case.activities}
    stop = threading.Event()
    with ExitStack() as cleanup:
        futures = []
        for name, activity in case.activities.items():
            for _ in range(activity.connection_count):
                psql = cleanup.enter_context(subprocess.Popen(
                    [POSTGRESQL_PROGRAMS / "psql", "-Xq", "--output=/dev/null",
                     "--set=ON_ERROR_STOP=1", server.list_dsns()[activity.writer_index]],
                    stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
                futures.append(cleanup.enter_context(ThreadPoolExecutor(1)).submit(
                    repeat_statement, psql, activity, stop, durations[name]))
                cleanup.callback(psql.terminate)
        cleanup.callback(stop.set)
        yield durations
        for future in futures:
            if future.done():
                future.result()


def sum_epochs(generator: LoadGenerator) -> int:
    status = run_process([generator.binary.resolve(), "cluster", "status", "--json", "--data-dir",
                          generator.servers[0].directory])
    return sum(node["metrics"]["epoch"] for node in json.loads(status)["nodes"]
               if node["role"] == "writer")


def measure_case(generator: LoadGenerator, name: str, rate: int, seconds: int) -> None:
    case = CASES[name]
    initial_epochs = sum_epochs(generator)
    with run_activities(generator.servers[0], case) as durations:
        report = generator.measure_run(f"--no-idempotency-keys --rate {rate}", WARMUP_SECONDS,
                                       max(seconds, case.min_seconds), dict).report
    print(f"{name} {report['commits_per_second']:.0f}/s p50={report['p50_ms']:.1f}"
          f" p99={report['p99_ms']:.1f} max={report['max_ms']:.0f} failed={report['failed']}"
          f" epoch_changes={sum_epochs(generator) - initial_epochs}",
          *(f"{activity}={len(values)} slowest={max(values, default=0):.2f}s"
            for activity, values in durations.items()), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--quorate", type=Path, default="build/release/quorate",
                        help="the binary to measure")
    parser.add_argument("--cluster", default="", metavar="OPTIONS",
                        help="those of `quorate cluster start`")
    parser.add_argument("--rate", type=int, default=40_000)
    parser.add_argument("--scale", type=int, default=20)
    parser.add_argument("--seconds", type=int, default=6)
    parser.add_argument("--base-port", type=int, default=7000, help="the first of 100 free ports")
    options = parser.parse_args()
    with start_quorate(options.quorate, options.base_port, *options.cluster.split()) as server:
        generator = LoadGenerator(options.quorate, [server])
        generator.run_command(f"load --scale {options.scale}")
        # Fills the caches, and lets contended leaves split.
        generator.run_command(f"run --no-idempotency-keys --rate {options.rate} --seconds 2")
        for name in options.cases:
            for statement in CASES[name].setup:
                server.execute_sql(statement)
            measure_case(generator, name, options.rate, options.seconds)
        generator.run_command("check")


if __name__ == "__main__":
    main()
