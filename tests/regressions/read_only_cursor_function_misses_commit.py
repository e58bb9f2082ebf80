"""P3, TXN19: in a READ ONLY block, the VOLATILE function of a cursor misses an acknowledged commit.

Under READ COMMITTED and in strong mode, another session updates a row between DECLARE and FETCH.
The function then returns the old value, and COMMIT succeeds. PostgreSQL 15 returns the new value.

Trigger: the block is READ ONLY. --control uses a READ WRITE block.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE rates (cents int); INSERT INTO rates VALUES (0);
CREATE TABLE parcels (id int PRIMARY KEY); INSERT INTO parcels VALUES (1), (2);
CREATE FUNCTION get_rate() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE rates); END'"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        rival = cluster.open_connection(1)
        rival.execute(SCHEMA)
        reader = cluster.open_connection(0, options="-c quorate.read_consistency=strong")
        access_mode = "READ WRITE" if options.control else "READ ONLY"
        reader.execute(f"BEGIN ISOLATION LEVEL READ COMMITTED {access_mode}")
        reader.execute("DECLARE report CURSOR FOR SELECT get_rate() FROM parcels")
        results = []
        for cents in (1, 2):
            rival.execute(f"UPDATE rates SET cents = {cents}")
            results += reader.execute("FETCH report").fetchall()
        reader.execute("COMMIT")
    if results != [(1,), (2,)]:
        raise BugFound(f"expected the rates 1 and 2, got {results}")


run_reproduction(reproduce_bug)
