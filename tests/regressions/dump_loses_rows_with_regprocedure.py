"""A file of pg_dump lost all rows of a table with a regprocedure of a routine in public.

pg_dump reads and loads with an empty search_path. PostgreSQL 15 then prints public.name(...).
Quorate printed the bare name, which the COPY of the restore did not resolve.

--control has the routine in another schema.
"""
import argparse
import subprocess

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE SCHEMA jobs;
    CREATE FUNCTION {0}.route_parcel(id int) RETURNS int LANGUAGE sql AS 'SELECT id';
    CREATE TABLE handlers (id int PRIMARY KEY, routine regprocedure);
    INSERT INTO handlers VALUES (1, '{0}.route_parcel(int)'), (2, NULL)"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as source:
        source.open_connection().execute(SCHEMA.format("jobs" if options.control else "public"))
        dump = subprocess.run(["pg_dump", source.dsns[0]], check=True, capture_output=True).stdout
    with start_cluster(options, "--writers", 1, name="target", port_offset=100) as target:
        load = subprocess.run(["psql", "-Xq", target.dsns[0]], input=dump, capture_output=True)
        actual = target.open_connection().execute("SELECT id FROM handlers ORDER BY id").fetchall()
    if actual != [(1,), (2,)]:
        raise BugFound(f"expected the rows 1 and 2, actual {actual}: {load.stderr.decode()}")


run_reproduction(reproduce_bug)
