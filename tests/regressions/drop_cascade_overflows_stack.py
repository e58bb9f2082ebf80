"""LIM9: DROP ... CASCADE over a long chain of views overflows the stack and kills the writer.

CREATE OR REPLACE VIEW builds the chain from the top, so that no statement meets the nesting limit.
The drop then recurses once for each view.

--control builds a chain of 1,000 views.
"""
import argparse

import psycopg

from harness import BugFound, run_reproduction, start_cluster, wait_until


def reproduce_bug(options: argparse.Namespace) -> None:
    view_count = 1000 if options.control else 20_000
    with start_cluster(options, "--writers", 1, "--cache-mb", 128) as cluster:
        connection = cluster.open_connection()
        try:
            connection.execute(
                ";".join(f"CREATE VIEW v{index} AS SELECT 1 AS x" for index in range(view_count))
            )
            connection.execute(
                ";".join(
                    f"CREATE OR REPLACE VIEW v{index} AS SELECT x FROM v{index + 1}"
                    for index in range(view_count - 1)
                )
            )
            connection.execute(f"DROP VIEW v{view_count - 1} CASCADE")
        except (psycopg.errors.StatementTooComplex, psycopg.errors.ProgramLimitExceeded):
            pass
        except psycopg.OperationalError as error:
            if wait_until(lambda: not cluster.get_nodes()["writer-1"]["pid"], timeout_seconds=10):
                raise BugFound(
                    "expected DROP VIEW to succeed or to give 54001, but writer-1 exited"
                ) from error
            raise


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
