"""Temporary Quorate and PostgreSQL clusters, and the client processes that connect to them."""

import json
import os
import secrets
import shutil
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

POSTGRESQL_PROGRAMS = Path("/usr/lib/postgresql/15/bin")
# The name of the user and of the database on both servers.
DATABASE = "quorate"
STARTUP_TIMEOUT_SECONDS = 60

POSTGRESQL_SETTINGS = """
listen_addresses = '127.0.0.1'
unix_socket_directories = ''
max_connections = 200
shared_buffers = 2GB
work_mem = 256MB
maintenance_work_mem = 512MB
fsync = on
synchronous_commit = on
wal_buffers = 64MB
max_wal_size = 1GB
wal_keep_size = 256MB
hot_standby = off
jit = off
update_process_title = off
"""


def run_process(command: Sequence[object], environment: dict[str, str] | None = None,
                standard_input: bytes = b"") -> bytes:
    """Returns the standard output of command, which must succeed."""
    process = subprocess.run([str(word) for word in command], env=environment, cwd="/",
                             input=standard_input, capture_output=True, check=False)
    if process.returncode != 0:
        raise RuntimeError(f"{command} exited with {process.returncode}: "
                           f"{(process.stdout[-1000:] + process.stderr[-1000:]).decode()}")
    return process.stdout


@dataclass(frozen=True, eq=False)
class Server:
    # Those that accept queries. Writes go to the first.
    ports: list[int]
    password: str
    process_ids: list[int]

    def get_port(self, port_index: int) -> int:
        return self.ports[port_index % len(self.ports)]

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
        for path in Path("/proc").glob("[0-9]*/stat"):
            try:
                fields = path.read_text().rpartition(")")[2].split()
            except OSError:
                continue
            if int(path.parent.name) in self.process_ids or int(fields[1]) in self.process_ids:
                tick_count += sum(map(int, fields[11:15]))
        return tick_count / os.sysconf("SC_CLK_TCK")


@contextmanager
def start_quorate(binary: Path, directory: Path, base_port: int) -> Iterator[Server]:
    def run_cluster_command(*arguments: object) -> bytes:
        return run_process([binary, "cluster", *arguments, "--data-dir", directory])

    try:
        run_cluster_command("start", "--base-port", base_port)
        nodes = json.loads(run_cluster_command("status", "--json"))["nodes"]
        writers = [dict(pair.split("=", 1) for pair in node["dsn"].split())
                   for node in nodes if node["role"] == "writer"]
        yield Server([int(writer["port"]) for writer in writers], writers[0]["password"],
                     [node["pid"] for node in nodes])
    finally:
        run_cluster_command("stop")


def run_postgresql_program(name: str, *arguments: object) -> None:
    # PostgreSQL refuses to run as root.
    prefix = ["setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups"]
    run_process([*(prefix if os.geteuid() == 0 else []), POSTGRESQL_PROGRAMS / name, *arguments])


def create_postgresql_nodes(directory: Path, port: int, password: str,
                            standby_count: int) -> list[Path]:
    """Returns the data directories, the primary's first."""
    directory.mkdir()
    if os.geteuid() == 0:
        shutil.chown(directory, "nobody")
    (directory / "password").write_text(password)
    primary, *standbys = (directory / f"node{index}" for index in range(1 + standby_count))
    run_postgresql_program("initdb", "--pgdata", primary, "--username", DATABASE, "--locale=C",
                           "--encoding=UTF8", "--auth=scram-sha-256", "--no-sync",
                           "--pwfile", directory / "password")
    with (primary / "postgresql.conf").open("a") as settings:
        settings.write(POSTGRESQL_SETTINGS)
        settings.write(f"primary_conninfo = 'host=127.0.0.1 port={port} user={DATABASE} "
                       f"password={password}'\n")
        if standbys:
            settings.write(f"synchronous_standby_names = 'ANY {(standby_count + 1) // 2} (*)'\n")
    for standby in standbys:
        run_process(["cp", "--archive", primary, standby])
        (standby / "standby.signal").touch(0o666)
    return [primary, *standbys]


@contextmanager
def start_postgresql(directory: Path, base_port: int, standby_count: int) -> Iterator[Server]:
    """A commit waits for a majority of the primary and its standbys."""
    password = secrets.token_hex()
    nodes = create_postgresql_nodes(directory, base_port, password, standby_count)
    with ExitStack() as cleanup:
        for port, node in enumerate(nodes, base_port):
            run_postgresql_program("pg_ctl", "start", "--pgdata", node, "--log", f"{node}.log",
                                   f"--options=-p {port}")
            cleanup.callback(run_postgresql_program, "pg_ctl", "stop", "--pgdata", node,
                             "--mode=immediate")
        server = Server([base_port], password,
                        [int((node / "postmaster.pid").read_text().split()[0]) for node in nodes])
        server.run_client([POSTGRESQL_PROGRAMS / "createdb", DATABASE])
        deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS
        while int(server.execute_sql("SELECT count(*) FROM pg_stat_replication")) < standby_count:
            if time.monotonic() > deadline:
                raise TimeoutError(f"fewer than {standby_count} standbys have connected")
            time.sleep(0.1)
        yield server
