"""A literal that is cast to a domain over regclass did not follow or depend on its relation.

docs/schema.md: a regclass literal follows its object through a rename and depends on it. In a
DEFAULT or CHECK, 'depots'::relation_name did neither. After a rename, every INSERT got 42P01.
pg_dump created the table before the relation that it names, so the dump did not load.

--control casts the literals to regclass.
"""
import argparse
import subprocess

import psycopg
from harness import PORT_RANGE_SIZE, BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE DOMAIN relation_name AS regclass;
    CREATE TABLE depots (id int);
    CREATE TABLE audits (id int, source relation_name DEFAULT 'depots'::{type_name})"""


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with (
        start_cluster(options, "--writers", 1) as source,
        start_cluster(
            options, "--writers", 1, name="target", port_offset=PORT_RANGE_SIZE) as target,
    ):
        connection = source.open_connection()
        connection.execute(
            SCHEMA.format(type_name="regclass" if options.control else "relation_name"))
        dump = subprocess.check_output(["pg_dump", "--no-owner", source.dsns[0]], text=True)
        result = subprocess.run(
            ["psql", "-Xq", "-v", "ON_ERROR_STOP=1", target.dsns[0]],
            input=dump, capture_output=True, text=True)
        if result.returncode:
            failures.append(f"expected the dump to load, got {result.stderr.splitlines()[0]}")
        connection.execute("ALTER TABLE depots RENAME TO hubs")
        try:
            connection.execute("INSERT INTO audits (id) VALUES (1)")
        except psycopg.errors.UndefinedTable as error:
            failures.append(f"expected an INSERT after the rename, got {error.sqlstate}")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
