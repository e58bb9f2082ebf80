"""A scalar variable with the name of a label decides whether label.name is CONSTANT (FN10, SQL1).

In label.name, PostgreSQL 15 and release 0.4.0 skip a scalar variable that is called like the label.
The parser now checks that scalar instead of the target. So a CONSTANT can be assigned, and valid
assignments and OPEN fail. The control renames the scalar variable.
"""
import psycopg
from harness import BugFound, run_reproduction, start_cluster

# Each case is a program, and its notices or SQLSTATE on PostgreSQL 15. # is the control's suffix.
CASES = [
    (
        "<<fee>> DECLARE rate CONSTANT int := 1; BEGIN DECLARE fee# int; "
        "BEGIN fee.rate := 5; RAISE NOTICE '%', rate; END; END",
        "22005",
    ),
    (
        "<<fee>> DECLARE rate int := 1; fee# CONSTANT int := 3; "
        "BEGIN fee.rate := 5; RAISE NOTICE '%', rate; END",
        ["5"],
    ),
    (
        "<<fee>> DECLARE rates CURSOR FOR SELECT 1; fee# int; "
        "BEGIN OPEN fee.rates; RAISE NOTICE 'open'; END",
        ["open"],
    ),
]


def execute_program(connection, program, notices):
    notices.clear()
    try:
        connection.execute(f"DO $$ {program} $$")
        return list(notices)
    except psycopg.Error as error:
        return error.sqlstate


def list_failures(connection, suffix):
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    return [
        f"{program}: expected {expected}, actual {actual}"
        for program, expected in CASES
        if (actual := execute_program(connection, program.replace("#", suffix), notices))
        != expected
    ]


def reproduce_bug(options):
    with start_cluster(options, "--writers", 1) as cluster, cluster.open_connection() as connection:
        failures = list_failures(connection, "_2" if options.control else "")
    if failures:
        raise BugFound("\n".join([f"{len(failures)} cases differ:", *failures]))


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
