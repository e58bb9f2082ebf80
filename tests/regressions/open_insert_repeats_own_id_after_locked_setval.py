"""LCK10: an open insert gets 23505 on its own id, not 40001, after a setval under LOCK TABLE.

A block has inserted a row with a default id. Another session locks the table, sets the sequence to
max(id), and commits. PostgreSQL's lock would have waited for the block. The block then inserts a
second row, which repeats the id of its first.

Trigger: the lock holder calls setval. In the control it only reads max(id).
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

INSERT = "INSERT INTO scans DEFAULT VALUES"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        administrator = cluster.open_connection(1)
        result = "max(id)" if options.control else "setval('scans_id_seq', max(id))"
        errors = []
        for level in ("READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"):
            administrator.execute("DROP TABLE IF EXISTS scans")
            administrator.execute("CREATE TABLE scans (id serial PRIMARY KEY)")
            administrator.execute(INSERT)
            inserter = cluster.open_connection(0)
            inserter.execute(f"BEGIN ISOLATION LEVEL {level}")
            inserter.execute(INSERT)
            with administrator.transaction():
                administrator.execute("LOCK TABLE scans IN EXCLUSIVE MODE")
                administrator.execute(f"SELECT {result} FROM scans")
            try:
                inserter.execute(INSERT)
                inserter.execute("COMMIT")
            except psycopg.errors.SerializationFailure:
                pass
            except psycopg.errors.UniqueViolation as error:
                errors.append(f"{level}: {error.diag.message_detail}")
            inserter.close()
        if errors:
            raise BugFound(f"expected 40001 or a commit, actual 23505: {errors}")


run_reproduction(reproduce_bug)
