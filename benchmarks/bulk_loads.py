#!/usr/bin/env python3
"""Times COPY, CREATE INDEX and parallel indexed loads on Quorate and on replicated PostgreSQL."""

import argparse
import time
from collections.abc import Callable
from pathlib import Path

from servers import PostgresqlOptions, Server, start_postgresql, start_quorate


def measure_seconds(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return round(time.monotonic() - start_time, 2)


def measure_server(server: Server, arguments: argparse.Namespace, rows: bytes) -> dict[str, float]:
    def load_tables(mix: str, step: str, scale: int) -> None:
        server.run_client([arguments.bench.resolve(), "bench", "load", "--mix", mix, "--step", step,
                           "--scale", scale, "--connections", 2,
                           "--ledger", server.directory / "ledger.json",
                           *(f"--dsn={dsn}" for dsn in server.list_dsns())])

    def measure_load(mix: str, scale: int) -> float:
        tables = server.execute_sql("SELECT tablename FROM pg_tables WHERE schemaname = 'public'")
        server.execute_sql(f"DROP TABLE {', '.join(tables.decode().split())}")
        load_tables(mix, "schema", scale)
        return measure_seconds(lambda: load_tables(mix, "rows", scale))

    server.execute_sql("CREATE TABLE parcels (id bigint PRIMARY KEY, code bigint, note text)")
    return {
        "copy": measure_seconds(
            lambda: server.execute_sql("COPY parcels FROM STDIN", standard_input=rows)),
        "create_index": measure_seconds(lambda: server.execute_sql(
            "SET maintenance_work_mem = '256MB'", "CREATE INDEX ON parcels (code)")),
        "random_key_load": measure_load("application", arguments.scale // 2),
        "sorted_key_load": measure_load("large-application", arguments.scale)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default="build/release/quorate")
    parser.add_argument("--bench", type=Path, default="build/release/quorate")
    parser.add_argument("--rows", type=int, default=5_000_000, help="of COPY and CREATE INDEX")
    parser.add_argument("--scale", type=int, default=30, help="of the parallel loads")
    parser.add_argument("--base-port", type=int, default=21000)
    arguments = parser.parse_args()
    rows = b"".join(b"%d\t%d\tParcel of customer %d\n" % (key, key * 2654435761 % 2**32, key % 9973)
                    for key in range(arguments.rows))
    with start_quorate(arguments.binary, arguments.base_port, "--writer-threads=4") as server:
        print("quorate seconds:", measure_server(server, arguments, rows), flush=True)
    with start_postgresql(arguments.base_port + 100, PostgresqlOptions()) as server:
        print("postgresql seconds:", measure_server(server, arguments, rows))


if __name__ == "__main__":
    main()
