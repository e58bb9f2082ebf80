"""TXN9: under READ COMMITTED, a query whose volatile function only read counted as a write.

Later statements then kept its snapshot. A function that does write or lock must still start the
validation of later reads. --control runs only those cases.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE reports (id int PRIMARY KEY, cents int); INSERT INTO reports VALUES (1, 0), (2, 0);
    CREATE TABLE counters AS SELECT 0 AS total;
    CREATE TABLE audits (id int); CREATE SEQUENCE numbers;
    CREATE FUNCTION read_counter() RETURNS int LANGUAGE plpgsql
      AS 'BEGIN RETURN (SELECT total FROM counters); END';
    CREATE FUNCTION add_audit() RETURNS int LANGUAGE plpgsql
      AS 'BEGIN INSERT INTO audits VALUES (1); RETURN 1; END';
    CREATE FUNCTION lock_report() RETURNS int LANGUAGE plpgsql
      AS 'BEGIN RETURN (SELECT id FROM reports WHERE id = 1 FOR UPDATE); END';
    CREATE FUNCTION take_number() RETURNS bigint LANGUAGE plpgsql
      AS $$BEGIN RETURN nextval('numbers'); END$$"""
QUERY = "SELECT id, read_counter() FROM reports"
READING_STEPS = [
    [QUERY],
    [QUERY, QUERY],
    [f"SAVEPOINT start; {QUERY}", "ROLLBACK TO start"],
    ["DO 'BEGIN PERFORM read_counter() FROM reports; END'"],
    [f"DECLARE listing CURSOR FOR {QUERY}", "FETCH 1 listing", "CLOSE listing"],
    [f"COPY ({QUERY}) TO STDOUT"],
]
WRITING_STEPS = [
    ["SELECT add_audit() FROM reports"],
    ["SELECT lock_report() FROM reports", QUERY],
    [QUERY, "SELECT add_audit()", QUERY],
]


def run_steps(connection: psycopg.Connection, steps: list[str]) -> None:
    connection.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
    for step in steps:
        if step.startswith("COPY"):
            with connection.cursor().copy(step) as copy:
                list(copy)
        else:
            connection.execute(step)


def check_reader(reader: psycopg.Connection, clerk: psycopg.Connection, steps: list[str]) -> None:
    """The transaction must see a new function and a new row, write, and commit."""
    run_steps(reader, steps)
    (total,) = clerk.execute("UPDATE counters SET total = total + 1 RETURNING total").fetchone()
    clerk.execute(
        f"CREATE OR REPLACE FUNCTION get_version() RETURNS int LANGUAGE sql AS 'SELECT {total}'")
    try:
        row = reader.execute("SELECT total, get_version() FROM counters").fetchone()
        reader.execute("UPDATE counters SET total = total + 1; COMMIT")
    except psycopg.errors.SerializationFailure as error:
        raise BugFound(f"expected a commit after {steps}, got 40001") from error
    final_row = clerk.execute("TABLE counters").fetchone()
    if (row, final_row) != ((total, total), (total + 1,)):
        raise BugFound(f"expected {total} twice and then {total + 1}, got {row} and {final_row}")


def check_writer(writer: psycopg.Connection, clerk: psycopg.Connection, steps: list[str]) -> None:
    """A change of a row that was read after the write must fail the commit."""
    run_steps(writer, [*steps, "TABLE counters"])
    clerk.execute("UPDATE counters SET total = total + 1")
    try:
        writer.execute("COMMIT")
    except psycopg.errors.SerializationFailure:
        return
    raise BugFound(f"expected 40001 after {steps}, got a commit")


def check_open_cursor(connection: psycopg.Connection) -> None:
    """A function of a cursor can use a sequence only while the transaction counts as writing."""
    run_steps(connection, ["DECLARE listing CURSOR FOR SELECT take_number() FROM reports", QUERY])
    rows = connection.execute("FETCH ALL listing").fetchall()
    connection.execute("COMMIT")
    if len(set(rows)) != 2:
        raise BugFound(f"expected two sequence values, got {rows}")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection, clerk = cluster.open_connection(), cluster.open_connection()
        clerk.execute(SCHEMA)
        for policy in ("error", "replay", "wait"):
            connection.execute(f"SET quorate.on_conflict = {policy}")
            check_open_cursor(connection)
            for steps in WRITING_STEPS:
                check_writer(connection, clerk, steps)
            for steps in [] if options.control else READING_STEPS:
                check_reader(connection, clerk, steps)


run_reproduction(reproduce_bug)
