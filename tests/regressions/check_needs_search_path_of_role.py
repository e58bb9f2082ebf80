"""BAK11: a logical restore failed to validate a CHECK that needs an application role's search_path.

The functions of the constraints name tables without their schemas. One role has a stored
search_path, and the other a schema of its own name. The restore exited with 1.

--control qualifies those names.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE SCHEMA {schema};
    CREATE TABLE {schema}.{schema}_codes AS SELECT 1 AS code;
    CREATE FUNCTION {schema}.is_known(value int) RETURNS bool STABLE LANGUAGE plpgsql
      AS 'BEGIN RETURN value IN (SELECT code FROM {qualifier}{schema}_codes); END';
    SET LOCAL search_path = {schema};
    CREATE TABLE parcels (code int CHECK (is_known(code))) PARTITION BY LIST (code);
    CREATE TABLE other_parcels PARTITION OF parcels DEFAULT;
    INSERT INTO parcels VALUES (1)"""
ROLES = """
    CREATE ROLE courier LOGIN;
    ALTER ROLE courier SET search_path = depot;
    CREATE ROLE billing LOGIN"""


def reproduce_bug(options: argparse.Namespace) -> None:
    backup_path = options.scratch_directory / "backup"
    with start_cluster(options, "--writers", 1) as source:
        connection = source.open_connection()
        for schema in ("depot", "billing"):
            qualifier = f"{schema}." if options.control else ""
            connection.execute(SCHEMA.format(schema=schema, qualifier=qualifier))
        connection.execute(ROLES)
        source.run_cli("backup", "--output", backup_path)
    with start_cluster(options, "--writers", 1, name="target", port_offset=100) as target:
        result = target.run_cli("restore", "--input", backup_path, check=False)
        actual = target.open_connection().execute(
            "SELECT convalidated FROM pg_constraint WHERE contype = 'c'").fetchall()
    if result.returncode or actual != [(True,)] * 4:
        raise BugFound(f"expected 4 valid constraints, actual {actual}: {result.stdout}")


run_reproduction(reproduce_bug)
