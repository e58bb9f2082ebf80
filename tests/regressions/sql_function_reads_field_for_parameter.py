"""In a SQL function, function_name.parameter reads a field of another parameter (SQL1, FN10).

The trigger is a composite parameter that has the name of the function. PostgreSQL 15 and release
0.4.0 read function_name.parameter as the parameter. Now it is a field of the composite parameter,
so an UPDATE stores another value, or the function fails with 42703. The control renames the
composite parameter.
"""
import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TYPE price AS (amount integer, currency text);
CREATE TABLE invoices (id integer PRIMARY KEY, amount integer);
INSERT INTO invoices VALUES (1, 0);
"""

# Each case is a definition, a call, and its value on PostgreSQL 15. # is the control's suffix.
CASES = [
    (
        "CREATE FUNCTION charge(charge# price, amount integer) RETURNS integer LANGUAGE sql AS "
        "'UPDATE invoices SET amount = charge.amount WHERE id = 1 RETURNING amount'",
        "SELECT charge((500, 'EUR'), 7)",
        7,
    ),
    (
        "CREATE FUNCTION fee(fee# price, id integer) RETURNS integer LANGUAGE sql AS "
        "'SELECT id FROM invoices WHERE id = fee.id'",
        "SELECT fee((500, 'EUR'), 1)",
        1,
    ),
]


def execute_case(connection, definition, call):
    try:
        connection.execute(definition)
        return connection.execute(call).fetchone()[0]
    except psycopg.Error as error:
        return f"{error.sqlstate} {error.diag.message_primary}"


def reproduce_bug(options):
    suffix = "_2" if options.control else ""
    with start_cluster(options, "--writers", 1) as cluster, cluster.open_connection() as connection:
        connection.execute(SCHEMA)
        failures = [
            f"{call}: expected {expected}, actual {actual}"
            for definition, call, expected in CASES
            if (actual := execute_case(connection, definition.replace("#", suffix), call))
            != expected
        ]
    if failures:
        raise BugFound("\n".join([f"{len(failures)} cases differ:", *failures]))


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
