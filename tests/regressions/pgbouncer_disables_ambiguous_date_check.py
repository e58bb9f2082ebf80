"""Behind pgbouncer, COPY reads an ambiguous date month first for a client that never chose an
order.

The writer reports the unchosen order as DateStyle "ISO, MDY". After another client has set DMY on
the pooled connection, pgbouncer restores the reported value with SET DateStyle='ISO, MDY', which
must not count as a choice. Needs pgbouncer on PATH. --control omits the other client's SET.
"""
import argparse
import contextlib
import os
import subprocess
import time
from collections.abc import Iterator

import psycopg
from psycopg.conninfo import conninfo_to_dict

from harness import BugFound, run_reproduction, start_cluster


@contextlib.contextmanager
def start_pgbouncer(options: argparse.Namespace, dsn: str, settings: str = "") -> Iterator[int]:
    """Yields the port of a transaction pool. settings are further lines of its configuration."""
    parameters = conninfo_to_dict(dsn)
    pool_port = options.base_port + 201
    user_path, config_path = (
        options.scratch_directory / "users.txt",
        options.scratch_directory / "pgbouncer.ini",
    )
    user_path.write_text(f'"{parameters["user"]}" "{parameters["password"]}"\n')
    config_path.write_text(
        f"[databases]\n{parameters['dbname']} ="
        f" host={parameters['host']} port={parameters['port']}\n[pgbouncer]\nlisten_addr ="
        f" 127.0.0.1\nlisten_port = {pool_port}\nunix_socket_dir =\nauth_type ="
        f" scram-sha-256\nauth_file = {user_path}\npool_mode = transaction\n{settings}\n"
    )
    user_arguments = ["--user", "nobody"] if os.geteuid() == 0 else []
    pool_process = subprocess.Popen(["pgbouncer", "--quiet", *user_arguments, config_path])
    try:
        time.sleep(1)
        yield pool_port
    finally:
        pool_process.kill()
        pool_process.wait()


def reproduce_bug(options: argparse.Namespace, other_order: str = "DMY") -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute("CREATE TABLE deliveries (due_date date)")
        with start_pgbouncer(options, cluster.dsns[0]) as pool_port:
            loader, other_client = cluster.open_connection(port=pool_port), cluster.open_connection(
                port=pool_port
            )
            if not options.control:
                other_client.execute(f"SET DateStyle = {other_order}")
            try:
                with loader.cursor().copy("COPY deliveries FROM STDIN") as copy:
                    copy.write("02/01/2027\n")
            except psycopg.errors.InvalidDatetimeFormat:
                return
            (due_date,) = loader.execute("SELECT due_date::text FROM deliveries").fetchone()
            raise BugFound(
                f"expected 22007 for 02/01/2027 without a chosen order, but COPY stored {due_date}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
