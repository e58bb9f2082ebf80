"""PART6: pg_dump disables a partition's inherited trigger before it creates that trigger.

The name of the partition sorts before that of its partitioned table. Loading the dump reports an
error, and the trigger then fires in the partition. PostgreSQL 15 restores it as disabled. --control
gives the partition a name that sorts later.
"""
import argparse
import subprocess

import psycopg
from harness import BugFound, run_reproduction, start_cluster

RESET = "DROP SCHEMA public CASCADE; CREATE SCHEMA public"


def check_restore(dsn: str, partition: str) -> None:
    connection = psycopg.connect(dsn, autocommit=True)
    connection.execute(
        f"""{RESET};
        CREATE FUNCTION add_fee() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN NEW.amount := NEW.amount + 5; RETURN NEW; END';
        CREATE TABLE charges (year int, amount int) PARTITION BY LIST (year);
        CREATE TABLE {partition} PARTITION OF charges FOR VALUES IN (2020);
        CREATE TRIGGER add_fee BEFORE INSERT ON charges FOR EACH ROW EXECUTE FUNCTION add_fee();
        ALTER TABLE {partition} DISABLE TRIGGER add_fee"""
    )
    dump = subprocess.run(
        ["pg_dump", "--no-owner", "--no-privileges", dsn],
        capture_output=True,
        text=True,
        check=True,
    ).stdout
    connection.execute(RESET)
    errors = subprocess.run(["psql", "-Xq", dsn], input=dump, capture_output=True, text=True).stderr
    (amount,) = connection.execute(
        "INSERT INTO charges VALUES (2020, 100) RETURNING amount"
    ).fetchone()
    if amount != 100 or "ERROR" in errors:
        raise BugFound(f"expected no error and the amount 100, got {errors.strip()!r} and {amount}")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        check_restore(cluster.dsns[0], "old_charges" if options.control else "archived_charges")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
