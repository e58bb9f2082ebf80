"""OPS15: a logical restore rejected a view of 0.3.0 on a user's table that a system table hides.

The script sends the statements of such a backup. --control uses a name that no system table has.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

BACKUP = """
    SET quorate.restore_mode = on;
    CREATE TABLE public.{name} (id integer);
    INSERT INTO public.{name} VALUES (7);
    CREATE VIEW public.user_ids (min, max) AS SELECT min(id), (SELECT max(id) FROM {name})
        FROM {name};
    CREATE VIEW public.all_users (id) AS SELECT * FROM {name};
    CREATE VIEW public.role_names (usename) AS SELECT usename FROM pg_user"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        try:
            cluster.open_connection().execute(
                BACKUP.format(name="users" if options.control else "pg_user"))
        except psycopg.errors.UndefinedColumn as error:
            raise BugFound(f"expected the views to be restored, got {error}") from error
        query = "SELECT * FROM user_ids, all_users, role_names"
        rows = cluster.open_connection().execute(query).fetchall()
    if rows != [(7, 7, 7, "quorate")]:
        raise BugFound(f"expected the row (7, 7, 7, 'quorate'), got {rows}")


run_reproduction(reproduce_bug)
