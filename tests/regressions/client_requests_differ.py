"""Small differences of the protocol, timeouts and COPY from PostgreSQL 15 (CLI4, CLI10, RD9, SQL1).

Each case has a new connection, and must give the result of PostgreSQL 15. With --control, each
omits its trigger.
"""
import argparse
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

VOID_OID, INTEGER_OID = 2278, 23
SCHEMA = """
    CREATE TABLE counters (id int PRIMARY KEY, total int);
    INSERT INTO counters VALUES (1, 0), (2, 0);
    CREATE TABLE paths (path text);
    CREATE DOMAIN weight AS int;
    CREATE FUNCTION add_one(n int) RETURNS int LANGUAGE sql AS 'SELECT n + 1';
    CREATE PROCEDURE get_two(n int, OUT result int) LANGUAGE sql AS 'SELECT n + 1'"""


def query_with_types(connection, query: str, values: list, type_oids: list[int]) -> str:
    result = connection.pgconn.exec_params(query.encode(), values, type_oids)
    sqlstate = result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)
    return (sqlstate or result.get_value(0, 0)).decode()


def call_with_out_parameter(connection, dsn: str, has_trigger: bool):
    """JDBC sends this for the CallableStatement {? = call add_one(?)}."""
    if not has_trigger:
        return query_with_types(connection, "SELECT * FROM add_one($1)", [b"1"], [INTEGER_OID])
    return query_with_types(
        connection, "SELECT * FROM add_one($1, $2) AS result", [None, b"1"], [VOID_OID, INTEGER_OID]
    )


def call_procedure_with_out_parameter(connection, dsn: str, has_trigger: bool):
    types = [INTEGER_OID, VOID_OID if has_trigger else INTEGER_OID]
    return query_with_types(connection, "CALL get_two($1, $2)", [b"1", None], types)


def pass_domain_parameter(connection, dsn: str, has_trigger: bool):
    """JDBC declares this type for a PGobject, and its array type for createArrayOf."""
    oid = connection.execute("SELECT 'weight'::regtype::oid").fetchall()[0][0]
    return query_with_types(connection, "SELECT $1", [b"2"], [oid if has_trigger else INTEGER_OID])


def copy_unterminated_marker(connection, dsn: str, has_trigger: bool):
    with connection.cursor().copy("COPY paths FROM STDIN (FORMAT csv)") as copy:
        copy.write("a\n\\." if has_trigger else 'a\n"\\."')
    return connection.execute("SELECT count(*) FROM paths").fetchall()[0][0]


def discard_twice(connection, dsn: str, has_trigger: bool):
    with connection.pipeline():
        for _ in range(2 if has_trigger else 1):
            connection.execute("DISCARD ALL")
    return "success"


def idle_in_aborted_block(connection, dsn: str, has_trigger: bool):
    """The abort undoes the SET."""
    try:
        connection.execute("BEGIN; SET idle_in_transaction_session_timeout = 300; SELECT 1 / 0")
    except psycopg.errors.DivisionByZero:
        time.sleep(0.8 if has_trigger else 0)
    connection.execute("ROLLBACK")
    return "success"


def run_script_under_lock(connection, dsn: str, has_trigger: bool):
    """No statement takes a third of the timeout, and the transaction has no rival."""
    connection.execute("SET statement_timeout = 2000")
    connection.execute(
        ("SELECT pg_advisory_xact_lock(1);" if has_trigger else "")
        + "UPDATE counters SET total = 0 WHERE id = 2;"
        + "SELECT pg_sleep(0.2);" * 12
    )
    return "success"


CASES = [
    (call_with_out_parameter, "2"),
    (call_procedure_with_out_parameter, "2"),
    (pass_domain_parameter, "2"),
    (copy_unterminated_marker, 2),
    (discard_twice, "success"),
    (idle_in_aborted_block, "success"),
    (run_script_under_lock, "success"),
]


def list_failures(dsn: str, has_trigger: bool) -> list[str]:
    failures = []
    psycopg.connect(dsn, autocommit=True).execute(SCHEMA)
    for run_case, expected in CASES:
        try:
            actual = run_case(psycopg.connect(dsn, autocommit=True), dsn, has_trigger)
        except psycopg.Error as error:
            actual = error.sqlstate or "a lost connection"
        if actual != expected:
            failures.append(f"{run_case.__name__}: expected {expected}, actual {actual}")
    return failures


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        failures = list_failures(cluster.dsns[0], not options.control)
    if failures:
        raise BugFound("; ".join(failures))


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
