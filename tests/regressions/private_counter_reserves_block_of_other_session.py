"""SCH8: after a deferred setval, setval(s, nextval(s) + n) reserves another session's values.

docs/schema.md: "setval(s, nextval(s) + n) reserves a block", and "Until the commit, the transaction
skips the values that column defaults of other connections reserve." Trigger: the block starts below
a value that another session's default has reserved since the deferred setval, and ends beyond it.
Neither setval nor COMMIT fails, and after ROLLBACK TO both sessions commit that value.

--control takes the same number of values by nextval alone.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """CREATE SEQUENCE ids; CREATE TABLE imports (id int DEFAULT nextval('ids'));
CREATE TABLE parcels (id int DEFAULT nextval('ids'));
INSERT INTO imports SELECT generate_series(1, 7); SELECT setval('ids', 10)"""
RESERVE_BLOCK = """SELECT generate_series(last_id - 5, last_id)
    FROM setval('ids', nextval('ids') + 5) AS last_id"""
TAKE_VALUES = "SELECT nextval('ids') FROM generate_series(1, 6)"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        importer, rival = cluster.open_connection(0), cluster.open_connection(1)
        importer.execute(SETUP)
        importer.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        importer.execute("LOCK TABLE imports")
        importer.execute("SAVEPOINT attempt")
        importer.execute("SELECT setval('ids', max(id)) FROM imports")
        rival.execute("INSERT INTO parcels DEFAULT VALUES")
        try:
            rows = importer.execute(TAKE_VALUES if options.control else RESERVE_BLOCK).fetchall()
            importer.execute("ROLLBACK TO attempt")
            values = [value for (value,) in rows]
            importer.execute("INSERT INTO imports SELECT unnest(%s::int[])", [values])
            importer.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return
        duplicates = importer.execute("SELECT id FROM imports JOIN parcels USING (id)").fetchall()
    if duplicates:
        raise BugFound(f"expected unique ids or 40001, but two sessions committed {duplicates}")


run_reproduction(reproduce_bug)
