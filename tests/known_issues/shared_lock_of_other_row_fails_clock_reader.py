"""A transaction that reads the clock under its row locks gets 40001 for a shared lock of a row that
it has not used. With over 256 locked rows, one guard covers the table.
--control does not read the clock.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """CREATE TABLE parcels (id int PRIMARY KEY, scan_time timestamptz);
INSERT INTO parcels SELECT generate_series(1, 10000)"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--segments", 2) as cluster:
        holder, rival = cluster.open_connection(), cluster.open_connection()
        holder.execute(SETUP)
        holder.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        holder.execute("SELECT FROM parcels WHERE id <= 300 FOR UPDATE")
        value = "now()" if options.control else "clock_timestamp()"
        holder.execute(f"UPDATE parcels SET scan_time = {value} WHERE id = 1")
        rival.execute("SELECT FROM parcels WHERE id = 10000 FOR SHARE")
        try:
            holder.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            raise BugFound(f"expected a commit, got {error!r}") from error


run_reproduction(reproduce_bug)
