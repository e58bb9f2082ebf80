"""A plain pg_dump of a view with an E'' string that continues on a second line does not load."""
import argparse
import subprocess

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    separator = "" if options.control else "'\n    '"
    with start_cluster(options, "--writers", 1) as source:
        connection = source.open_connection()
        connection.execute("CREATE TABLE parcels AS SELECT generate_series(1, 100) AS id")
        connection.execute(
            rf"CREATE VIEW notices AS SELECT id, E'Dear customer,\n{separator}it\'s here' AS body"
            " FROM parcels"
        )
        dump = subprocess.check_output(["pg_dump", "--no-owner", source.dsns[0]], text=True)
    with start_cluster(options, "--writers", 1, name="target", port_offset=100) as target:
        command = ["psql", "-Xq", "-v", "ON_ERROR_STOP=1", target.dsns[0]]
        result = subprocess.run(command, input=dump, text=True, capture_output=True)
        row_count = target.open_connection().execute("SELECT count(*) FROM parcels").fetchone()[0]
        if result.returncode or row_count != 100:
            raise BugFound(f"expected 100 rows, got {row_count}: {result.stderr[:300]}")


run_reproduction(reproduce_bug)
