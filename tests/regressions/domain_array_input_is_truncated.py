"""Several forms of input to an array of a domain still ignore its type modifier (SQL1, SQL2).

ARRAY[$1]::code[] truncates the parameter, so a DELETE removes the row of another key. A domain
over an array of a domain truncates a cast literal. EXECUTE and coalesce read '{90}' for days[] as
zero days. The control uses the forms that the fix of SQL-3 covers.
"""
import psycopg
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE DOMAIN code AS varchar(3);
CREATE DOMAIN route AS code[];
CREATE DOMAIN days AS interval day;
CREATE DOMAIN schedule AS days[];
CREATE TABLE depots (code code PRIMARY KEY);
CREATE TABLE plans (delays days[], schedule schedule);
INSERT INTO depots VALUES ('BER'), ('HAM');
PREPARE add_plan AS INSERT INTO plans (delays) VALUES ($1) RETURNING delays[1];
"""
DELETE = "DELETE FROM depots WHERE code = ANY ({}) RETURNING code"
INSERT_DELAYS = "INSERT INTO plans (delays) VALUES ({}) RETURNING delays[1]"
INSERT_SCHEDULE = "INSERT INTO plans (schedule) VALUES ({}) RETURNING schedule[1]"

# Each case is a statement, its control, the parameters, and the result of PostgreSQL 15.
CASES = [
    (DELETE.format("ARRAY[$1]::code[]"), DELETE.format("ARRAY[$1::code]"), ["BERN"], "22001"),
    (DELETE.format("'{HAMM}'::route"), DELETE.format("'{HAMM}'::code[]"), [], "22001"),
    (
        INSERT_DELAYS.format("ARRAY[$1]::days[]"),
        INSERT_DELAYS.format("ARRAY[$1::days]"),
        ["90"],
        ["90 days"],
    ),
    (INSERT_SCHEDULE.format("'{90}'"), INSERT_SCHEDULE.format("'{90}'::days[]"), [], ["90 days"]),
    (
        "UPDATE plans SET delays = coalesce($1, delays) WHERE delays IS NULL RETURNING delays[1]",
        "UPDATE plans SET delays = $1 WHERE delays IS NULL RETURNING delays[1]",
        ["{90}"],
        ["90 days"],
    ),
    ("EXECUTE add_plan('{90}')", "EXECUTE add_plan('{90}'::days[])", [], ["90 days"]),
]


def execute_case(connection, statement, parameters):
    """Returns the first column as text, or the SQLSTATE. The parameters have no declared type."""
    result = connection.pgconn.exec_params(
        statement.encode(), [parameter.encode() for parameter in parameters]
    )
    if result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
        return result.error_field(psycopg.pq.DiagnosticField.SQLSTATE).decode()
    return [bytes(result.get_value(row, 0)).decode() for row in range(result.ntuples)]


def list_failures(connection, is_control):
    connection.execute(SCHEMA)
    failures = []
    for statement, control, parameters, expected in CASES:
        actual = execute_case(connection, control if is_control else statement, parameters)
        if actual != expected:
            failures.append(f"{statement} with {parameters}: expected {expected}, actual {actual}")
    return failures


def reproduce_bug(options):
    with start_cluster(options, "--writers", 1) as cluster, cluster.open_connection() as connection:
        failures = list_failures(connection, options.control)
    if failures:
        raise BugFound("\n".join([f"{len(failures)} cases differ:", *failures]))


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
