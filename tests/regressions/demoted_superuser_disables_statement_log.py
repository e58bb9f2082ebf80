"""After ALTER ROLE ... NOSUPERUSER, an open session can still change log_min_duration_statement.

check_setting_privilege reads the setting is_superuser, which is fixed at login, and not the
catalog.

--control connects after the demotion.
"""
import argparse

import psycopg

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        administrator = cluster.open_connection()
        administrator.execute("CREATE USER contractor SUPERUSER PASSWORD 'secret'")
        administrator.execute("ALTER DATABASE quorate SET log_min_duration_statement = 0")
        connection = cluster.open_connection(user="contractor", password="secret")
        administrator.execute("ALTER ROLE contractor NOSUPERUSER")
        if options.control:
            connection = cluster.open_connection(user="contractor", password="secret")
        try:
            connection.execute("SET log_min_duration_statement = -1")
        except (psycopg.errors.InsufficientPrivilege, psycopg.errors.AdminShutdown):
            return
        raise BugFound(
            "expected 42501, but a role that is no longer a superuser set"
            " log_min_duration_statement = -1"
        )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
