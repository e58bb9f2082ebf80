"""SCH8: a private counter repeats another session's default if the sequence is not yet called.

docs/schema.md: "Until the commit, the transaction skips the values that column defaults of other
connections reserve." Trigger: the position before the deferred setval has is_called = false, as
after setval(s, max(id) + 1, false) or RESTART. A default of another session takes exactly that
position. nextval returns it again, and after ROLLBACK TO both sessions commit it.

--control sets the equivalent position (10, true) instead of (11, false).
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """CREATE SEQUENCE ids; CREATE TABLE imports (id int DEFAULT nextval('ids'));
CREATE TABLE parcels (id int DEFAULT nextval('ids'));
INSERT INTO imports SELECT generate_series(1, 7)"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        importer, rival = cluster.open_connection(0), cluster.open_connection(1)
        importer.execute(SETUP)
        importer.execute(f"SELECT setval('ids', {'10, true' if options.control else '11, false'})")
        importer.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        importer.execute("LOCK TABLE imports")
        importer.execute("SAVEPOINT attempt")
        importer.execute("SELECT setval('ids', max(id)) FROM imports")
        rival.execute("INSERT INTO parcels DEFAULT VALUES")
        try:
            values = [importer.execute("SELECT nextval('ids')").fetchone()[0] for _ in range(6)]
            importer.execute("ROLLBACK TO attempt")
            importer.execute("INSERT INTO imports SELECT unnest(%s::int[])", [values])
            importer.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return
        duplicates = importer.execute("SELECT id FROM imports JOIN parcels USING (id)").fetchall()
    if duplicates:
        raise BugFound(f"expected unique ids or 40001, but two sessions committed {duplicates}")


run_reproduction(reproduce_bug)
