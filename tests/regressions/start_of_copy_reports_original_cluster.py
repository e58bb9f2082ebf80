"""OPS12: `cluster start` on a copy of a running cluster's directory reports success.

Every node of the copy exits, because its port is in use. The command takes the original's replies
for those of its own nodes, exits with 0 and prints the original's connection string, so a statement
that is meant for the copy changes the original. --control stops the original first.
"""
import argparse
import shutil

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as original:
        original.open_connection().execute(
            "CREATE TABLE parcels AS SELECT generate_series(1, 100) AS id"
        )
        original.run_cli("cluster", "stop")
        copy = Cluster(options.quorate, options.scratch_directory / "copy", options.base_port)
        shutil.copytree(original.data_directory, copy.data_directory)
        if not options.control:
            original.start_nodes()
        try:
            result = copy.run_cli("cluster", "start", check=options.control)
            if result.returncode == 0:
                with psycopg.connect(result.stdout.splitlines()[-1], autocommit=True) as connection:
                    connection.execute("DELETE FROM parcels")
        finally:
            copy.kill_nodes()
        original.start_nodes()
        (row_count,) = original.open_connection().execute("SELECT count(*) FROM parcels").fetchone()
        if row_count != 100:
            raise BugFound(
                "expected `cluster start` on the copy to fail, but it exited with 0, and a DELETE"
                f" through its connection string left {row_count} of 100 rows in the original"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
