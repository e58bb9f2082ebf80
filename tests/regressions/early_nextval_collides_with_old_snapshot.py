"""TXN7: a value that nextval returns before the block's first table access collides with old rows.

A REPEATABLE READ block has its snapshot from a query without a table. Another session runs TRUNCATE
... RESTART IDENTITY. The block calls nextval and inserts that id into the empty table. ON CONFLICT
DO NOTHING discards the row and the block commits; a plain INSERT gets 23505.

--control truncates without RESTART IDENTITY.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        administrator = cluster.open_connection(1)
        administrator.execute("SET quorate.read_consistency = strong")
        failures = []
        for clause in ("ON CONFLICT DO NOTHING", ""):
            administrator.execute("DROP TABLE IF EXISTS scans")
            administrator.execute("CREATE TABLE scans (id serial PRIMARY KEY, label text)")
            administrator.execute("INSERT INTO scans (label) VALUES ('old')")
            inserter = cluster.open_connection(0)
            inserter.execute("SET quorate.read_consistency = strong")
            inserter.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            inserter.execute("SELECT set_config('application_name', 'depot', true)")
            restart_clause = "" if options.control else "RESTART IDENTITY"
            administrator.execute(f"TRUNCATE scans {restart_clause}")
            try:
                scan_id = inserter.execute("SELECT nextval('scans_id_seq')").fetchone()[0]
                inserter.execute(f"INSERT INTO scans VALUES ({scan_id}, 'new') {clause}")
                inserter.execute("COMMIT")
                rows = administrator.execute("SELECT label FROM scans").fetchall()
                if rows != [("new",)]:
                    failures.append(f"committed, and the table has {rows}")
            except psycopg.errors.SerializationFailure:
                pass
            except psycopg.errors.UniqueViolation:
                failures.append("23505 in an empty table")
            inserter.close()
        if failures:
            raise BugFound(f"expected the new row or 40001, got {failures}")


run_reproduction(reproduce_bug)
