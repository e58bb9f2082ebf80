"""Two kinds of a role's defaults still use a superuser's privileges (SEC14, docs/roles.md).

A superuser's session creates the objects after SET ROLE depot.

- parameter: after RESET ROLE, a call of the role's function gets 42501, but the default of its
  parameter has already run setval on a sequence on which the role has no privilege.
- column: the default of its table runs set_config('role', 'none'), which the role's function may
  not, and the session continues as the superuser.

--control uses constant defaults.
"""
import argparse
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    parameter_default = "1" if options.control else "setval('labels', 777)"
    column_default = "''" if options.control else "set_config('role', 'none', false)"
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE ROLE depot; CREATE SEQUENCE labels")
        connection.execute(f"""
            SET ROLE depot;
            CREATE FUNCTION pg_temp.get_one(unused bigint DEFAULT {parameter_default}) RETURNS int
              LANGUAGE sql AS 'SELECT 1';
            CREATE TEMP TABLE report (id int, note text DEFAULT {column_default});
            RESET ROLE""")
        with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
            connection.execute("SELECT pg_temp.get_one()")
        last_value = connection.execute("SELECT last_value FROM labels").fetchone()[0]
        connection.execute("SET ROLE depot")
        with contextlib.suppress(psycopg.errors.InsufficientPrivilege):
            connection.execute("INSERT INTO report (id) VALUES (1)")
        actual = (last_value, connection.execute("SELECT current_user").fetchone()[0])
        if actual != (1, "depot"):
            raise BugFound(f"expected last_value and current_user (1, 'depot'), actual {actual}")


run_reproduction(reproduce_bug)
