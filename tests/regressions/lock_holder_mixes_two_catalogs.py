"""The function of a lock holder's cursor reads rows with a new catalog, but uses them with the old.

After the DECLARE, a migration adds a column of a new enum type to a table that the transaction has
not read. Only the function's table query sees the new catalog. Its other expressions give a wrong
result or a permanent error. PostgreSQL 15 gives the expected values; 40001 is acceptable too.

--control migrates before the DECLARE.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

EXPECTED_VALUES = {
    "enum_range(r.state)": "{open,closed}",
    "r.state = 'open'": "true",
}
MIGRATION = """
    CREATE TYPE state AS ENUM ('open', 'closed');
    ALTER TABLE depots ADD state state DEFAULT 'open'"""


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 1) as cluster:
        migrator, holder = cluster.open_connection(), cluster.open_connection()
        migrator.execute("CREATE TABLE jobs AS SELECT 1 AS id")
        holder.execute("SELECT pg_advisory_lock(1)")
        for expression, expected in EXPECTED_VALUES.items():
            migrator.execute(f"""
                CREATE TABLE depots AS SELECT 1 AS id;
                CREATE OR REPLACE FUNCTION describe_depot() RETURNS text LANGUAGE plpgsql AS $$
                DECLARE r record;
                BEGIN SELECT * INTO r FROM depots; RETURN ({expression})::text; END$$""")
            if options.control:
                migrator.execute(MIGRATION)
            holder.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            holder.execute("DECLARE c CURSOR FOR SELECT describe_depot() FROM jobs")
            if not options.control:
                migrator.execute(MIGRATION)
            try:
                (actual,) = holder.execute("FETCH c").fetchone()
            except psycopg.Error as error:
                actual = error.sqlstate
            if actual not in (expected, "40001"):
                failures.append(f"{expression}: expected {expected}, actual {actual}")
            holder.execute("ROLLBACK")
            migrator.execute("DROP TABLE depots; DROP TYPE state")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
