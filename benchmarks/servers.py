"""Temporary Quorate and PostgreSQL clusters, and the client processes that connect to them."""

import json
import os
import secrets
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

from delay_proxy import start_delay_proxy

POSTGRESQL_PROGRAMS = Path("/usr/lib/postgresql/15/bin")
# The name of the user and of the database on both servers.
DATABASE = "quorate"
ZONE_COUNT = 3
WAL_SEGMENT_MB = 64
REPLAY_TIMEOUT_SECONDS = 600

POSTGRESQL_SETTINGS = """
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
work_mem = 256MB
maintenance_work_mem = 512MB
fsync = on
synchronous_commit = on
wal_sync_method = fdatasync
wal_buffers = 256MB
checkpoint_timeout = 30min
hot_standby = off
jit = off
update_process_title = off
log_min_messages = fatal
log_min_error_statement = panic
"""


def run_process(command: Sequence[object], environment: dict[str, str] | None = None,
                standard_input: bytes = b"") -> bytes:
    """Returns the standard output of command, which must succeed."""
    process = subprocess.run([str(word) for word in command], env=environment, cwd="/",
                             input=standard_input, capture_output=True, check=False)
    if process.returncode != 0:
        raise RuntimeError(f"{command[:3]} exited with {process.returncode}: "
                           f"{(process.stdout[-1000:] + process.stderr[-1000:]).decode()}")
    return process.stdout


@contextmanager
def create_directory() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="quorate-benchmark-") as name:
        yield Path(name)


@dataclass(frozen=True, eq=False)
class Server:
    directory: Path
    # Those that accept queries.
    ports: list[int]
    password: str
    # Maps the process id of each node to its role.
    roles: dict[int, str]

    def get_port(self, port_index: int) -> int:
        return self.ports[port_index % len(self.ports)]

    def list_dsns(self) -> list[str]:
        return [f"host=127.0.0.1 port={port} user={DATABASE} password={self.password}"
                for port in self.ports]

    def run_client(self, command: Sequence[object], standard_input: bytes = b"",
                   port_index: int = 0, options: str = "") -> bytes:
        environment = os.environ | {
            "PGHOST": "127.0.0.1", "PGPORT": str(self.get_port(port_index)), "PGUSER": DATABASE,
            "PGDATABASE": DATABASE, "PGPASSWORD": self.password, "PGSSLMODE": "disable",
            "PGOPTIONS": options}
        return run_process(command, environment, standard_input)

    def execute_sql(self, *statements: str, standard_input: bytes = b"") -> bytes:
        return self.run_client([POSTGRESQL_PROGRAMS / "psql", "-XqAt", "--set=ON_ERROR_STOP=1",
                                *(f"--command={statement}" for statement in statements)],
                               standard_input)

    def read_cpu_seconds(self) -> float:
        """Returns the CPU time of all nodes, including their live and exited child processes."""
        tick_count = 0
        for process_id in filter(str.isdigit, os.listdir("/proc")):
            try:
                fields = Path("/proc", process_id, "stat").read_text().rpartition(")")[2].split()
            except OSError:
                continue
            if int(process_id) in self.roles or int(fields[1]) in self.roles:
                tick_count += sum(map(int, fields[11:15]))
        return tick_count / os.sysconf("SC_CLK_TCK")


@contextmanager
def start_quorate(binary: Path, base_port: int, *options: str) -> Iterator[Server]:
    """options are those of `cluster start`."""
    def run_cluster_command(*arguments: object) -> bytes:
        return run_process([binary.resolve(), "cluster", *arguments, "--data-dir", directory])

    with create_directory() as directory, ExitStack() as cleanup:
        cleanup.callback(run_cluster_command, "stop")
        run_cluster_command("start", "--base-port", base_port, *options)
        nodes = json.loads(run_cluster_command("status", "--json"))["nodes"]
        writers = [dict(pair.split("=", 1) for pair in node["dsn"].split())
                   for node in nodes if node["role"] == "writer"]
        yield Server(directory, [int(writer["port"]) for writer in writers], writers[0]["password"],
                     {node["pid"]: node["role"] for node in nodes})


@dataclass(frozen=True)
class PostgresqlOptions:
    programs: Path = POSTGRESQL_PROGRAMS
    # A commit waits for a majority of the primary and its standbys.
    standby_count: int = 5
    # The nodes are assigned to the zones in turn.
    zone_round_trip_ms: float = 0
    max_connections: int = 200
    shared_buffers_mb: int = 2048
    wal_mb: int = 1024
    # Further lines of postgresql.conf.
    settings: str = ""


def run_unprivileged(*command: object) -> None:
    # PostgreSQL refuses to run as root.
    prefix = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]
    run_process([*(prefix if os.geteuid() == 0 else []), *command])


def preallocate_wal(node: Path, wal_mb: int) -> None:
    """A server that has run for a while recycles its WAL segments, and does not create them."""
    for index in range(2, wal_mb // WAL_SEGMENT_MB):
        high, low = divmod(index, 4096 // WAL_SEGMENT_MB)
        run_unprivileged("dd", "if=/dev/zero", f"of={node}/pg_wal/00000001{high:08X}{low:08X}",
                         "bs=1M", f"count={WAL_SEGMENT_MB}", "conv=fsync")


def create_postgresql_nodes(directory: Path, password: str,
                            options: PostgresqlOptions) -> list[Path]:
    """Returns the data directories, the primary's first."""
    if os.geteuid() == 0:
        shutil.chown(directory, "nobody")
    (directory / "password").write_text(password)
    nodes = [directory / f"node{index}" for index in range(1 + options.standby_count)]
    primary, *standbys = nodes
    run_unprivileged(options.programs / "initdb", "--pgdata", primary, "--username", DATABASE,
                     "--locale=C", "--encoding=UTF8", "--auth=scram-sha-256", "--no-sync",
                     f"--wal-segsize={WAL_SEGMENT_MB}", "--pwfile", directory / "password")
    with (primary / "postgresql.conf").open("a") as settings:
        settings.write(f"{POSTGRESQL_SETTINGS}{options.settings}\n"
                       f"max_connections = {options.max_connections}\n"
                       f"shared_buffers = {options.shared_buffers_mb}MB\n"
                       f"min_wal_size = {options.wal_mb}MB\nmax_wal_size = {options.wal_mb}MB\n")
        if standbys:
            settings.write(f"synchronous_standby_names = 'ANY {len(nodes) // 2} (*)'\n")
    for standby in standbys:
        run_process(["cp", "--archive", primary, standby])
        (standby / "standby.signal").touch(0o666)
    with ThreadPoolExecutor() as executor:
        list(executor.map(preallocate_wal, nodes, [options.wal_mb] * len(nodes)))
    return nodes


def wait_for_standbys(server: Server) -> None:
    """Returns when every standby is connected and has replayed what the primary has flushed."""
    position = server.execute_sql("SELECT pg_current_wal_flush_lsn()").decode().strip()
    query = f"SELECT count(*) FROM pg_stat_replication WHERE replay_lsn >= '{position}'"
    deadline = time.monotonic() + REPLAY_TIMEOUT_SECONDS
    while int(server.execute_sql(query)) < len(server.roles) - 1:
        if time.monotonic() > deadline:
            raise TimeoutError(f"a standby has not replayed the WAL up to {position}")
        time.sleep(0.1)


@contextmanager
def start_postgresql(base_port: int, options: PostgresqlOptions) -> Iterator[Server]:
    """Uses two ports per node."""
    def start_node(index: int) -> int:
        pg_ctl = [options.programs / "pg_ctl", "--pgdata", nodes[index]]
        run_unprivileged(*pg_ctl, "start", "--log", f"{nodes[index]}.log",
                         f"--options=-p {base_port + index}")
        cleanup.callback(run_unprivileged, *pg_ctl, "stop", "--mode=immediate")
        return int((nodes[index] / "postmaster.pid").read_text().split()[0])

    def configure_standby(index: int) -> None:
        port = base_port
        if options.zone_round_trip_ms and index % ZONE_COUNT:
            port += len(nodes) + index
            cleanup.enter_context(start_delay_proxy(port, base_port, options.zone_round_trip_ms))
        # The slot keeps the WAL of a standby that falls behind the majority.
        server.run_client([POSTGRESQL_PROGRAMS / "psql", "-X", "postgres", "--command",
                           f"SELECT pg_create_physical_replication_slot('node{index}')"])
        with (nodes[index] / "postgresql.conf").open("a") as settings:
            settings.write(f"primary_conninfo = 'host=127.0.0.1 port={port} user={DATABASE} "
                           f"password={password}'\nprimary_slot_name = 'node{index}'\n")

    password = secrets.token_hex()
    with create_directory() as directory, ExitStack() as cleanup:
        nodes = create_postgresql_nodes(directory, password, options)
        server = Server(directory, [base_port], password, {start_node(0): "primary"})
        for standby_index in range(1, len(nodes)):
            configure_standby(standby_index)
            server.roles[start_node(standby_index)] = "standby"
        server.run_client([POSTGRESQL_PROGRAMS / "createdb", DATABASE])
        wait_for_standbys(server)
        yield server
