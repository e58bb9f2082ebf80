"""Behind pgbouncer, a startup DateStyle of ISO,MDY makes COPY accept an ambiguous date.

Needs pgbouncer on PATH, and tests/regressions on PYTHONPATH. --control connects to the writer.
"""
import argparse
import contextlib
import os
from unittest import mock

import psycopg
from harness import BugFound, run_reproduction, start_cluster
from pgbouncer_disables_ambiguous_date_check import start_pgbouncer


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute("CREATE TABLE deliveries (due_date date)")
        with start_pgbouncer(options, cluster.dsns[0]) as pool_port:
            with mock.patch.dict(os.environ, PGDATESTYLE="ISO,MDY"):
                client = cluster.open_connection(**({} if options.control else {"port": pool_port}))
            with contextlib.suppress(psycopg.errors.InvalidDatetimeFormat):
                with client.cursor().copy("COPY deliveries FROM STDIN") as copy:
                    copy.write("02/01/2027")
                raise BugFound("expected 22007 for 02/01/2027, but COPY stored it")


run_reproduction(reproduce_bug)
