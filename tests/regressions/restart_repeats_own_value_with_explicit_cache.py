"""SCH8, SCH9: with CACHE 1, a restart makes an open transaction take one value twice.

PostgreSQL makes the migration wait for the insert. Here the next insert must get 40001, as it does
without an explicit CACHE. It gets 23505 instead, or commits the same id twice. --control omits
CACHE 1.
"""
import argparse

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

INSERT = "INSERT INTO parcels DEFAULT VALUES"
MIGRATION_BY_CONSTRAINT = {
    "PRIMARY KEY": """
        BEGIN; LOCK TABLE parcels; SELECT setval('parcels_id_seq', max(id)) FROM parcels; COMMIT""",
    "": "ALTER SEQUENCE parcels_id_seq RESTART WITH 2",
}


def run_case(cluster: Cluster, constraint: str, is_control: bool) -> str | None:
    with cluster.open_connection(0) as depot, cluster.open_connection(1) as migrator:
        migrator.execute(
            f"DROP TABLE IF EXISTS parcels; CREATE TABLE parcels (id bigserial {constraint})"
        )
        if not is_control:
            migrator.execute("ALTER SEQUENCE parcels_id_seq CACHE 1")
        migrator.execute(INSERT)
        try:
            with depot.transaction():
                depot.execute(INSERT)
                migrator.execute(MIGRATION_BY_CONSTRAINT[constraint])
                depot.execute(INSERT)
        except psycopg.errors.SerializationFailure:
            return None
        except psycopg.errors.UniqueViolation:
            return f"{constraint=}: expected distinct ids or 40001, got 23505"
        ids = depot.execute("SELECT id FROM parcels ORDER BY id").fetchall()
        if len(set(ids)) != len(ids):
            return f"{constraint=}: expected distinct ids or 40001, got {ids}"
        return None


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        failures = [run_case(cluster, item, options.control) for item in MIGRATION_BY_CONSTRAINT]
        if any(failures):
            raise BugFound("; ".join(filter(None, failures)))


run_reproduction(reproduce_bug)
