"""pg_dump writes the domain of a routine's parameter or result without its schema.

The dump has an empty search_path, so it does not restore. --control uses an enum instead.
"""
import argparse
import subprocess

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        definition = "TYPE email AS ENUM ('a')" if options.control else "DOMAIN email AS text"
        connection.execute(
            f"CREATE {definition};"
            "CREATE FUNCTION get_email(address email) RETURNS email LANGUAGE sql AS 'SELECT $1'"
        )
        dump = subprocess.check_output(["pg_dump", cluster.dsns[0]], text=True)
        connection.execute("DROP FUNCTION get_email; DROP TYPE email")
        restore = subprocess.run(
            ["psql", "-X", "-v", "ON_ERROR_STOP=1", cluster.dsns[0]],
            input=dump, capture_output=True, text=True,
        )
        if restore.returncode:
            raise BugFound(f"expected the dump to restore, but got {restore.stderr.strip()}")


run_reproduction(reproduce_bug)
