"""A row without a parent is committed if a trigger of its statement changes its primary key.

The trigger moves the row that occupies a new row's position. --control omits the trigger.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(
            "CREATE TABLE depots (id int PRIMARY KEY); INSERT INTO depots VALUES (1);"
            "CREATE TABLE stops (position int PRIMARY KEY, depot_id int REFERENCES depots);"
            "CREATE FUNCTION move_stop() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN"
            " UPDATE stops SET position = position + 1 WHERE position = NEW.position;"
            " RETURN NEW; END'"
        )
        if not options.control:
            connection.execute(
                "CREATE TRIGGER move_stop BEFORE INSERT ON stops"
                " FOR EACH ROW EXECUTE FUNCTION move_stop()"
            )
        try:
            connection.execute(f"INSERT INTO stops VALUES (1, 99), ({1 + options.control}, 1)")
        except psycopg.errors.ForeignKeyViolation:
            return
        raise BugFound(f"expected 23503, but stops has {list(connection.execute('TABLE stops'))}")


run_reproduction(reproduce_bug)
