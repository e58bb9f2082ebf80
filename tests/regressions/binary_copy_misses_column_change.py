"""A binary COPY in a block still stores wrong values after a concurrent change of its columns.

The loader learns the columns by a Parse, as asyncpg does; PostgreSQL then blocks the migration.
Expected: the row (1500, 7), or 40001. --control omits the change after that Parse.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster

CREATE_TABLE = "CREATE TABLE weighings (weight bigint, depot bigint)"
CHANGE_TYPE = "ALTER TABLE weighings ALTER weight TYPE double precision"
MOVE_COLUMN = (
    "ALTER TABLE weighings ADD new_weight bigint; UPDATE weighings SET new_weight = weight;"
    " ALTER TABLE weighings DROP weight; ALTER TABLE weighings RENAME new_weight TO weight"
)
# The schema changes before BEGIN, before the Parse, and after the Parse.
VARIANTS = {
    "column order": (CREATE_TABLE, "", MOVE_COLUMN),
    "table created during the block": ("", CREATE_TABLE, CHANGE_TYPE),
    "type changed and restored": (
        f"{CREATE_TABLE}; {CHANGE_TYPE}",
        "ALTER TABLE weighings ALTER weight TYPE bigint",
        CHANGE_TYPE,
    ),
}


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 4) as cluster:
        loader, migration = cluster.open_connection(0), cluster.open_connection(1)
        for name, (before_begin, before_parse, after_parse) in VARIANTS.items():
            migration.execute(before_begin)
            loader.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            if before_parse:
                loader.execute("SELECT 1")
                migration.execute(before_parse)
            loader.pgconn.prepare(b"", b"SELECT * FROM weighings LIMIT 1")
            if not options.control:
                migration.execute(after_parse)
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                with loader.cursor().copy("COPY weighings FROM STDIN (FORMAT binary)") as copy:
                    copy.set_types(["bigint", "bigint"])
                    copy.write_row([1500, 7])
            loader.execute("COMMIT")
            row = loader.execute("SELECT weight, depot FROM weighings").fetchone()
            if row not in (None, (1500, 7)):
                failures.append(f"{row} with {name}")
            migration.execute("DROP TABLE weighings")
    if failures:
        raise BugFound(f"expected (1500, 7) or 40001, actual {'; '.join(failures)}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
