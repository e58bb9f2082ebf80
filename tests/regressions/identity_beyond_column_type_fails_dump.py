"""A dump did not load if an identity's sequence had advanced beyond the type of its column.

--control widens the column too.
"""
import argparse
import subprocess

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection, dsn = cluster.open_connection(), cluster.dsns[0]
        connection.execute("CREATE TABLE scans (id int GENERATED ALWAYS AS IDENTITY)")
        connection.execute("ALTER SEQUENCE scans_id_seq AS bigint RESTART 3000000000")
        if options.control:
            connection.execute("ALTER TABLE scans ALTER id TYPE bigint")
        dump = subprocess.check_output(["pg_dump", dsn], text=True)
        connection.execute("DROP TABLE scans")
        command = ["psql", "-X", "--set=ON_ERROR_STOP=1", dsn]
        result = subprocess.run(command, input=dump, capture_output=True, text=True)
        if "out of bounds" in result.stderr:
            raise BugFound(f"expected a complete load, got: {result.stderr.strip()}")
        result.check_returncode()
        (actual,) = connection.execute("SELECT nextval('scans_id_seq')").fetchone()
        if actual != 3_000_000_000:
            raise BugFound(f"expected the next value 3000000000, actual {actual}")


run_reproduction(reproduce_bug)
