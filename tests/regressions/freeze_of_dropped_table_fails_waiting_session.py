"""A transaction that followed a lost migration gave 40001 to the open ones of waiting sessions.

It counted as the retry of that migration, and published a freeze of a table that had been
dropped since. A freeze is a schema change, after which a waiting transaction keeps its snapshot.

--control omits the write to which the migration loses.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE reports (id int); CREATE TABLE counters (id int PRIMARY KEY, total int);
    INSERT INTO counters VALUES (1, 0), (2, 0)"""
FIRST_STATEMENT = "TABLE reports"
UPDATE = "UPDATE counters SET total = total + 1 WHERE id = %s"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        migrator, waiter, rival, other = (
            cluster.open_connection(options="-c quorate.on_conflict=wait") for _ in range(4))
        migrator.execute(SCHEMA)
        for name, follower in (("the same", migrator), ("another", other)):
            migrator.execute("BEGIN")
            migrator.execute(FIRST_STATEMENT)
            if not options.control:
                rival.execute("INSERT INTO reports VALUES (1)")
            with contextlib.suppress(psycopg.errors.SerializationFailure):
                migrator.execute("TRUNCATE reports")
                migrator.execute("COMMIT")
                if not options.control:
                    raise RuntimeError("the migration has not lost")
            rival.execute("DROP TABLE reports; CREATE TABLE reports (id int)")

            waiter.execute("BEGIN")
            waiter.execute(UPDATE, [1])
            for sql in ("BEGIN", FIRST_STATEMENT, "COMMIT"):
                follower.execute(sql)
            rival.execute(UPDATE, [2])
            try:
                waiter.execute(UPDATE, [2])
                waiter.execute("COMMIT")
            except psycopg.errors.SerializationFailure as error:
                raise BugFound(f"expected no 40001 after a transaction on {name} connection, "
                               f"actual {error.diag.message_primary}") from None


run_reproduction(reproduce_bug)
