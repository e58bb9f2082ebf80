"""A binary COPY misreads its values if a column type changes after its transaction's Parse.

asyncpg learns the column types in that way. --control omits the change.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        loader, migration = cluster.open_connection(), cluster.open_connection()
        for isolation in ("REPEATABLE READ", "READ COMMITTED"):
            migration.execute("CREATE TABLE weighings (weight bigint)")
            loader.execute(f"BEGIN ISOLATION LEVEL {isolation}")
            loader.pgconn.prepare(b"", b"SELECT * FROM weighings LIMIT 1")
            if not options.control:
                migration.execute("ALTER TABLE weighings ALTER weight TYPE double precision")
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                with loader.cursor().copy("COPY weighings FROM STDIN (FORMAT binary)") as copy:
                    copy.set_types(["bigint"])
                    copy.write_row([1500])
            loader.execute("COMMIT")
            if row := loader.execute("SELECT * FROM weighings WHERE weight <> 1500").fetchone():
                raise BugFound(f"expected weight 1500 or 40001 under {isolation}, got {row[0]}")
            migration.execute("DROP TABLE weighings")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
