"""Behind pgbouncer, a client that chose DMY and then sends SET DateStyle='ISO'; loses its order.

After any query of another client, its 02/01/2027 is stored as February 1. Needs pgbouncer on PATH,
and tests/regressions on PYTHONPATH. --control omits SET DateStyle='ISO';.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster
from pgbouncer_disables_ambiguous_date_check import start_pgbouncer


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute("CREATE TABLE deliveries (due_date date)")
        with start_pgbouncer(options, cluster.dsns[0]) as pool_port:
            client = cluster.open_connection(port=pool_port)
            other_client = cluster.open_connection(port=pool_port)
            client.execute("SET DateStyle = DMY")
            if not options.control:
                client.execute("SET DateStyle='ISO';")
            client.execute("INSERT INTO deliveries VALUES ('02/01/2027')")
            other_client.execute("SELECT 1")
            client.execute("INSERT INTO deliveries VALUES ('02/01/2027')")
            dates = [date for (date,) in client.execute("SELECT due_date::text FROM deliveries")]
            if dates != ["2027-01-02"] * 2:
                raise BugFound(f"expected 2027-01-02 twice under DMY, got {dates}")


run_reproduction(reproduce_bug)
