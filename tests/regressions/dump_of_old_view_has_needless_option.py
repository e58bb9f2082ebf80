"""CLI11: the dump of a view of release 0.4.0 had an option that PostgreSQL rejects.

The upgrade gives every view syntax_version 1. A dump named it if the whole row of a function had
column aliases, although the result of this view does not depend on the names of the fields.

--control creates the view with the current syntax version.
"""
import argparse
import subprocess

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE parcels (id int PRIMARY KEY, price int);
    CREATE FUNCTION list_parcels() RETURNS SETOF parcels LANGUAGE sql AS 'TABLE public.parcels';
    CREATE VIEW labels WITH (syntax_version = {version}) AS
      SELECT p::text FROM list_parcels() AS p (number)"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection().execute(SCHEMA.format(version=2 if options.control else 1))
        dump = subprocess.check_output(["pg_dump", cluster.dsns[0]], text=True)
    if "syntax_version" in dump:
        raise BugFound("expected a view without options, actual one with syntax_version")


run_reproduction(reproduce_bug)
