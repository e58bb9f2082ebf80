"""SCH8: ROLLBACK TO undoes an ALTER SEQUENCE and a later setval, whichever way the transaction has
started the counter. RELEASE keeps both. The expected values are those of PostgreSQL 15.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

STARTS = ("CREATE SEQUENCE ids", "ALTER SEQUENCE ids RESTART", "ALTER SEQUENCE ids RESTART")
# The next value in the transaction, and after its commit.
EXPECTED_VALUES = {"ROLLBACK TO attempt": (4, 5), "RELEASE attempt": (2, 12)}


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        owner, other = (cluster.open_connection(index) for index in (0, 1))
        for end, expected in EXPECTED_VALUES.items():
            for start in STARTS:
                owner.execute(f"BEGIN; {start}")
                owner.execute("ALTER SEQUENCE ids INCREMENT 1 CACHE 1")
                owner.execute("SELECT nextval('ids') FROM generate_series(1, 3)")
                owner.execute("SAVEPOINT attempt")
                owner.execute("ALTER SEQUENCE ids INCREMENT 10")
                owner.execute("SELECT setval('ids', 2, false)")
                owner.execute(end)
                first = owner.execute("SELECT nextval('ids')").fetchone()[0]
                owner.execute("COMMIT")
                actual = (first, other.execute("SELECT nextval('ids')").fetchone()[0])
                if actual != expected:
                    raise BugFound(f"{start}, {end}: expected {expected}, got {actual}")
            owner.execute("DROP SEQUENCE ids")


run_reproduction(reproduce_bug)
