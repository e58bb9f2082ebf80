#!/usr/bin/env python3
"""Measures the cost and the lag of the change feed.

Each round runs a load three times: without a publication, with one for all tables, and with
pg_recvlogical following that. The lag is from sending a probe's INSERT until its arrival there.
"""

import argparse
import re
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import psycopg
from commit_cost import measure_load
from load_generator import LoadGenerator
from servers import DATABASE, POSTGRESQL_PROGRAMS, Server, start_quorate

PROBE_INTERVAL_SECONDS = 0.02
READ_BYTES = 1 << 20


def send_probes(dsn: str, stop: threading.Event) -> None:
    with psycopg.connect(dsn, autocommit=True) as connection:
        while not stop.wait(PROBE_INTERVAL_SECONDS):
            connection.execute("INSERT INTO lag_probes VALUES (%s)",
                               [f"probe:{time.monotonic_ns()};"])


def read_lags_ms(consumer: subprocess.Popen[bytes]) -> list[float]:
    lags_ms: list[float] = []
    while consumer.stdout and (data := consumer.stdout.read(READ_BYTES)):
        lags_ms += [(time.monotonic_ns() - int(send_time)) / 1e6
                    for send_time in re.findall(rb"probe:(\d+);", data)]
        # A reader that wakes for every message would cost more than the server.
        time.sleep(0.002)
    return sorted(lags_ms)


@contextmanager
def follow_feed(server: Server) -> Iterator[None]:
    dsns = [f"{dsn} dbname={DATABASE}" for dsn in server.list_dsns()]
    server.execute_sql("SELECT pg_create_logical_replication_slot('follower', 'pgoutput')")
    command = [str(POSTGRESQL_PROGRAMS / "pg_recvlogical"), "--dbname", dsns[0], "--slot=follower",
               "--start", "--no-loop", "--file=-", "--status-interval=1", "--fsync-interval=1",
               "--option=proto_version=1", "--option=publication_names=everything"]
    stop = threading.Event()
    with (ThreadPoolExecutor() as executor,
          subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0,
                           pipesize=READ_BYTES) as consumer):
        lags, probes = executor.submit(read_lags_ms, consumer), executor.submit(
            send_probes, dsns[-1], stop)
        try:
            yield
        finally:
            stop.set()
        probes.result()
        end_lsn = server.execute_sql("SELECT pg_current_wal_lsn()").decode().strip()
        while not server.execute_sql(
                f"SELECT 1 FROM pg_stat_replication WHERE write_lsn >= '{end_lsn}'"):
            time.sleep(0.1)
        consumer.terminate()
        lags_ms = lags.result()
    print(f"  lag p50={lags_ms[len(lags_ms) // 2]:.0f} p99={lags_ms[len(lags_ms) * 99 // 100]:.0f}"
          f" max={lags_ms[-1]:.0f} ms")
    with psycopg.connect(dsns[0], autocommit=True, replication="database") as connection:
        connection.execute("DROP_REPLICATION_SLOT follower WAIT")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("load", metavar="OPTIONS", help="those of `quorate bench run`")
    parser.add_argument("--quorate", type=Path, default="build/release/quorate",
                        help="the binary to measure")
    parser.add_argument("--cluster", default="", metavar="OPTIONS",
                        help="those of `quorate cluster start`")
    parser.add_argument("--mix", default="freight")
    parser.add_argument("--scale", type=int, default=5)
    parser.add_argument("--seconds", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--base-port", type=int, default=7000, help="the first of 100 free ports")
    options = parser.parse_args()
    with start_quorate(options.quorate, options.base_port, *options.cluster.split()) as server:
        generator = LoadGenerator(options.quorate, [server])
        generator.run_command(f"load --mix {options.mix} --scale {options.scale}")
        server.execute_sql("CREATE TABLE lag_probes (label text)")

        def measure_case(name: str) -> None:
            print(f"{name}: ", end="")
            measure_load(generator, f"--mix {options.mix} --no-idempotency-keys {options.load}",
                         options.seconds)

        for _ in range(options.rounds):
            measure_case("unpublished")
            server.execute_sql("CREATE PUBLICATION everything FOR ALL TABLES")
            measure_case("published")
            with follow_feed(server):
                measure_case("followed")
            server.execute_sql("DROP PUBLICATION everything")
        generator.run_command("check")


if __name__ == "__main__":
    main()
