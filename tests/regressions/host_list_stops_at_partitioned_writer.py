"""libpq does not try its next host if it connects in the first second of a writer's partition.

The writer still listens then, and must report 57P03 before AuthenticationOk. --control omits the
partition.
"""
import argparse
import subprocess

from psycopg.conninfo import conninfo_to_dict, make_conninfo

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        ports = ",".join(conninfo_to_dict(dsn)["port"] for dsn in cluster.dsns)
        dsn = make_conninfo(cluster.dsns[0], host="127.0.0.1,127.0.0.1", port=ports)
        if not options.control:
            cluster.run_cli("cluster", "fault", "partition", "writer-1")
        result = subprocess.run(["psql", "-Xc", "", dsn], text=True, capture_output=True)
        if result.returncode:
            raise BugFound(f"expected a connection to writer-2, got: {result.stderr}")


run_reproduction(reproduce_bug)
