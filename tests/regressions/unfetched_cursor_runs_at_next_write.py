"""A declared cursor that is never fetched runs at the transaction's next write.

In PostgreSQL, its nextval has no effect until a fetch. --control omits the write.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace, locking_clause: str = "") -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE SEQUENCE numbers CACHE 1; CREATE TABLE jobs AS SELECT 1 AS id")
        with connection.transaction():
            connection.execute(
                f"DECLARE c CURSOR FOR SELECT nextval('numbers') FROM jobs {locking_clause}"
            )
            if not options.control:
                connection.execute("INSERT INTO jobs VALUES (2)")
        [(value,)] = connection.execute("SELECT nextval('numbers')").fetchall()
    if value != 1:
        raise BugFound(f"expected 1 from the first fetched nextval, actual {value}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
