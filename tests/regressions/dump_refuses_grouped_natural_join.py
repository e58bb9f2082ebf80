"""CLI11: pg_dump failed with 0A000 on a view with NATURAL JOIN that groups by a primary key.

The key's table has gained a column of the other one. The dump hid a new column with a subquery,
which has no primary key. --control adds a column with another name.
"""
import argparse
import subprocess

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    CREATE TABLE hubs (id int PRIMARY KEY, city text);
    CREATE TABLE parcels (id int, weight int);
    INSERT INTO hubs VALUES (1, 'Oslo');
    INSERT INTO parcels VALUES (1, 5), (1, 6);
    CREATE VIEW loads AS
        SELECT hubs.*, count(*) FROM public.hubs NATURAL JOIN parcels GROUP BY public.hubs.id
        UNION ALL SELECT h.*, count(*) FROM ONLY hubs AS h NATURAL JOIN parcels p GROUP BY h.id
        UNION ALL SELECT id, city, count(*) FROM parcels NATURAL LEFT JOIN hubs "H" (id)
            GROUP BY parcels.id, "H".id
        UNION ALL SELECT id, town, count(*) FROM hubs h (id, town) NATURAL JOIN parcels
            GROUP BY h.id;
    ALTER TABLE hubs ADD {name} int, ADD note text;
    ALTER TABLE parcels ADD label text"""
EXPECTED_ROWS = [(1, "Oslo", 2)] * 4


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA.format(name="area" if options.control else "weight"))
        dump = subprocess.run(["pg_dump", cluster.dsns[0]], capture_output=True, text=True)
        if "dumping view" in dump.stderr:
            raise BugFound(f"expected a dump, got {dump.stderr}")
        dump.check_returncode()
        connection.execute("DROP TABLE hubs, parcels CASCADE")
        subprocess.run(["psql", "-Xq", "-v", "ON_ERROR_STOP=1", cluster.dsns[0]], input=dump.stdout,
                       text=True, stdout=subprocess.DEVNULL, check=True)
        rows = connection.execute("TABLE loads").fetchall()
    if rows != EXPECTED_ROWS:
        raise BugFound(f"expected {EXPECTED_ROWS}, got {rows}")


run_reproduction(reproduce_bug)
