"""OPS15: a view in a logical backup of 0.3.0 reads pg_catalog.pg_user instead of the user's table.

It is valid on both tables, and a backup of 0.4.0 has the same statements for a view on the system
table. The script sends those statements. --control uses a name that no system table has.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

BACKUP = """
    SET quorate.restore_mode = on;
    CREATE TABLE public.{name} (id integer);
    CREATE VIEW public.user_count (count) AS SELECT count(*) FROM {name}"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(BACKUP.format(name="users" if options.control else "pg_user"))
        rows = connection.execute("TABLE user_count").fetchall()
    if rows != [(0,)]:
        raise BugFound(f"expected the count 0, got {rows}")


run_reproduction(reproduce_bug)
