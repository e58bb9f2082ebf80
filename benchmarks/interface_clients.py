"""Timed runs of psql, pgbench and sysbench. Each does a fixed amount of work."""

import re
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from servers import DATABASE, POSTGRESQL_PROGRAMS, Server

SYSBENCH_ROW_COUNT = 100_000


@dataclass(frozen=True)
class Run:
    seconds: float
    operation_count: int = 1
    # Must be the same on both servers.
    answer: bytes = b""


Client = Callable[[Server], Run]


def find_number(pattern: str, output: bytes) -> float:
    match = re.search(pattern, output.decode())
    if match is None:
        raise RuntimeError(f"pattern {pattern!r} does not match the output {output!r}")
    return float(match[1])


def run_processes(measure_seconds: Callable[[int], float], process_count: int,
                  operation_count: int) -> Run:
    """Runs concurrent processes of operation_count operations, each with its own port index."""
    with ThreadPoolExecutor(process_count) as pool:
        return Run(max(pool.map(measure_seconds, range(process_count))),
                   operation_count * process_count)


def make_psql_client(sql: str, repetition_count: int = 1, standard_input: bytes = b"") -> Client:
    """The time is psql's own, which excludes connecting and printing."""
    timing_pattern = re.compile(rb"Time: ([0-9.]+) ms.*\n")

    def run_psql(server: Server) -> Run:
        output = server.execute_sql(r"\timing on", *[sql] * repetition_count,
                                    standard_input=standard_input)
        milliseconds = sum(map(float, timing_pattern.findall(output)))
        return Run(milliseconds / 1000, repetition_count, timing_pattern.sub(b"", output))

    return run_psql


def make_pgbench_client(script: str, transaction_count: int, *, protocol: str = "prepared",
                        client_count: int = 1, process_count: int = 1, reconnects: bool = False,
                        options: str = "") -> Client:
    """script is a text, or the name of a built-in script. Both counts are per process.

    A retry repeats the same random values, so both servers end with the same data.
    """
    arguments = [
        POSTGRESQL_PROGRAMS / "pgbench", "--no-vacuum", "--random-seed=1", "--max-tries=10000",
        "--file=-" if " " in script else f"--builtin={script}", f"--protocol={protocol}",
        f"--client={client_count}", f"--jobs={(client_count + 7) // 8}",
        f"--transactions={transaction_count // client_count}"] + ["--connect"] * reconnects

    def run_pgbench(server: Server) -> Run:
        def measure_seconds(port_index: int) -> float:
            output = server.run_client(arguments, f"{script}\n".encode(), port_index, options)
            if find_number(r"actually processed: (\d+)", output) != transaction_count:
                raise RuntimeError(f"expected {transaction_count} transactions: {output!r}")
            return transaction_count / find_number(r"tps = ([0-9.]+)", output)

        return run_processes(measure_seconds, process_count, transaction_count)

    return run_pgbench


def make_pgbench_initializer(scale: int) -> Client:
    def initialize_tables(server: Server) -> Run:
        start_time = time.monotonic()
        server.run_client([POSTGRESQL_PROGRAMS / "pgbench", "--initialize", f"--scale={scale}"])
        return Run(time.monotonic() - start_time)

    return initialize_tables


def run_sysbench(server: Server, script: str, *arguments: str, port_index: int = 0) -> bytes:
    return server.run_client([
        "sysbench", script, "--db-driver=pgsql", "--pgsql-host=127.0.0.1",
        f"--pgsql-port={server.get_port(port_index)}", f"--pgsql-user={DATABASE}",
        f"--pgsql-db={DATABASE}", f"--table-size={SYSBENCH_ROW_COUNT}", *arguments])


def make_sysbench_client(script: str, event_count: int, thread_count: int = 8,
                         process_count: int = 1) -> Client:
    """event_count and thread_count are per process."""

    def run_events(server: Server) -> Run:
        def measure_seconds(port_index: int) -> float:
            output = run_sysbench(server, script, f"--events={event_count}", "--time=0",
                                  f"--threads={thread_count}", "run", port_index=port_index)
            return find_number(r"total time: +([0-9.]+)s", output)

        return run_processes(measure_seconds, process_count, event_count)

    return run_events
