"""RD4, C2: a remote_apply commit and a schema change return while a process serves reads without
them.

writer-1 is paused, and a replacement process opens its slot at once. A client of the replacement
commits with synchronous_commit = remote_apply, and then revokes a privilege. Both return without
the wait for the snapshots of the ended epoch. Queries that are sent to the first process afterwards
miss both changes, if it resumes within 1 s of its pause. They must see them, or fail.

Trigger: the changes run on the replacement. In the control, they run on writer-2.

Depends on timing.
"""
import argparse
import concurrent.futures
import os
import signal
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.replacement import start_replacement

ROUND_COUNT = 5


def try_connect(dsn: str) -> psycopg.Connection | None:
    try:
        return psycopg.connect(dsn, autocommit=True, connect_timeout=2)
    except psycopg.OperationalError:
        return None


def wait_for_connection(dsn: str) -> psycopg.Connection:
    connections = []
    if not wait_until(lambda: connections.append(try_connect(dsn)) or connections[-1], 20):
        raise RuntimeError("the writer accepts no connection after 20 s")
    return connections[-1]


def read_version(connection: psycopg.Connection) -> int | str:
    try:
        return connection.execute("SELECT version FROM tariffs").fetchone()[0]
    except psycopg.Error as error:
        return f"error {error.sqlstate}"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        other_writer = cluster.open_connection(1)
        other_writer.execute(
            """CREATE TABLE tariffs (version int); INSERT INTO tariffs VALUES (0);
               CREATE ROLE clerk LOGIN PASSWORD 'clerk'"""
        )
        first_pid = cluster.get_nodes()["writer-1"]["pid"]
        for version in range(1, ROUND_COUNT + 1):
            owner = wait_for_connection(cluster.dsns[0])
            owner.execute("GRANT SELECT ON tariffs TO clerk")
            readers = [owner, cluster.open_connection(user="clerk", password="clerk")]
            for reader in readers:
                read_version(reader)

            os.kill(first_pid, signal.SIGSTOP)
            replacement, dsn = start_replacement(options, cluster)
            with concurrent.futures.ThreadPoolExecutor() as pool:
                try:
                    successor = wait_for_connection(dsn)
                    author = other_writer if options.control else successor
                    author.execute("SET synchronous_commit = remote_apply")
                    author.execute(f"UPDATE tariffs SET version = {version}")
                    author.execute("REVOKE SELECT ON tariffs FROM clerk")
                    futures = [pool.submit(read_version, reader) for reader in readers]
                finally:
                    replacement.kill()
                    replacement.wait()
                    os.kill(first_pid, signal.SIGCONT)
                owner_result, clerk_result = (future.result() for future in futures)
            if owner_result == version - 1 or isinstance(clerk_result, int):
                raise BugFound(
                    f"expected version {version} or an error for the owner, and an error for the "
                    f"revoked role; actual {owner_result!r} and {clerk_result!r}"
                )
            time.sleep(2)


run_reproduction(reproduce_bug)
