"""TXN19: under READ COMMITTED, the VOLATILE function of a cursor misses a commit that was
acknowledged before the FETCH. PostgreSQL 15 gives each of its queries a new snapshot.
--control commits before the DECLARE.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SETUP = """CREATE TABLE rates AS SELECT 1 AS cents; CREATE TABLE parcels AS SELECT 1 UNION SELECT 2;
CREATE FUNCTION get_rate() RETURNS int LANGUAGE plpgsql AS
'BEGIN RETURN (SELECT cents FROM rates); END'"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        reader, rival = cluster.open_connection(0), cluster.open_connection(1)
        rival.execute(SETUP)
        for expected, source in ((2, "parcels"), (3, "generate_series(1, 2)")):
            update = f"UPDATE rates SET cents = {expected}"
            if options.control:
                rival.execute(update)
            reader.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
            reader.execute(f"DECLARE quotes CURSOR FOR SELECT get_rate() FROM {source}")
            reader.execute("FETCH quotes")
            rival.execute(update)
            (actual,) = reader.execute("FETCH quotes").fetchone()
            reader.execute("COMMIT")
            if actual != expected:
                raise BugFound(f"cursor on {source}: expected {expected}, got {actual}")


run_reproduction(reproduce_bug)
