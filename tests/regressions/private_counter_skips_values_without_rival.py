"""SCH9: nextval ignores a deferred setval if the sequence had the opposite direction at that time.

Trigger: one transaction reverses a sequence, calls setval(s, 3) and restores the direction. No
other session exists, but nextval continues at the old position 10. PostgreSQL 15 returns 4, 5, 6.

--control uses the increment 2 instead of -1.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--segments", 2) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE SEQUENCE ids; SELECT setval('ids', 10)")
        with connection.transaction():
            connection.execute(f"ALTER SEQUENCE ids INCREMENT {2 if options.control else -1}")
            connection.execute("SELECT setval('ids', 3)")
            connection.execute("ALTER SEQUENCE ids INCREMENT 1")
            values = [connection.execute("SELECT nextval('ids')").fetchone()[0] for _ in range(3)]
    if values != [4, 5, 6]:
        raise BugFound(f"expected [4, 5, 6] after setval(3), actual {values}")


run_reproduction(reproduce_bug)
