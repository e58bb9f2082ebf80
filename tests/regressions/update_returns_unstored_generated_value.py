"""An UPDATE returns and checks a generated value that it does not store.

An UPDATE that names no input of a generated column keeps its stored value, but still computes the
expression for RETURNING, CHECK and AFTER triggers. The two differ once the expression's result has
changed, here by a rename of a type.

--control omits the rename.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TYPE old_state AS ENUM ('new');
    CREATE TABLE fields (
        declared_name text, field_type regtype,
        type_name text GENERATED ALWAYS AS (field_type::text) STORED);
    INSERT INTO fields VALUES (NULL, 'old_state')"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA)
        type_name = "old_state" if options.control else "new_state"
        if not options.control:
            connection.execute("ALTER TYPE old_state RENAME TO new_state")
        returned = connection.execute(
            f"UPDATE fields SET declared_name = '{type_name}' RETURNING declared_name, type_name"
        ).fetchall()
        stored = connection.execute("SELECT declared_name, type_name FROM fields").fetchall()
    if stored != returned:
        raise BugFound(f"expected the returned row {returned}, but the table has {stored}")


run_reproduction(reproduce_bug)
