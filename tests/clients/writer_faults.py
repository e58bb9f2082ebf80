"""Faults of one writer, each of which ends with the writer available again."""

import os
import select
import signal
import time
from contextlib import contextmanager

import psycopg
from psycopg.conninfo import conninfo_to_dict


def retry_until_success(operation, timeout_seconds=60):
    deadline = time.monotonic() + timeout_seconds
    while True:
        try:
            return operation()
        except psycopg.OperationalError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def check_available(writer):
    """Makes a commit and then a connection, because a resumed writer can accept a connection
    before it finds that its epoch has ended and stops listening."""
    with psycopg.connect(writer["dsn"], autocommit=True) as connection:
        connection.execute("INSERT INTO parcels DEFAULT VALUES")
    psycopg.connect(writer["dsn"]).close()


@contextmanager
def pause_writer(writer):
    """The kernel of a paused writer still accepts connections and acknowledges data."""
    os.kill(writer["pid"], signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(writer["pid"], signal.SIGCONT)
        retry_until_success(lambda: check_available(writer))


@contextmanager
def kill_writer(writer, run_cluster_command):
    process = os.pidfd_open(writer["pid"])
    os.kill(writer["pid"], signal.SIGKILL)
    select.select([process], [], [])
    os.close(process)
    try:
        yield
    finally:
        run_cluster_command("start")


def get_addresses(writers):
    return ["{host}:{port}".format(**conninfo_to_dict(writer["dsn"])) for writer in writers]
