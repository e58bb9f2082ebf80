"""An EXISTS on the first FROM item does not narrow a later CROSS JOIN LATERAL that takes locks.

One connection, no fault. --control writes a comma instead of CROSS JOIN.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SETUP = """
    CREATE TABLE depots (id int PRIMARY KEY);
    CREATE TABLE routes (id int PRIMARY KEY, depot_id int);
    CREATE TABLE assignments (worker_id int, route_id int, PRIMARY KEY (worker_id, route_id));
    INSERT INTO depots SELECT generate_series(1, 100);
    INSERT INTO routes SELECT id, id FROM depots;
    INSERT INTO assignments SELECT id / 2, id FROM routes"""
STATEMENT = """
    SELECT depots.id FROM routes, depots {join} LATERAL pg_try_advisory_lock(depots.id)
    WHERE depots.id = routes.depot_id
    AND EXISTS (SELECT FROM assignments WHERE worker_id = 3 AND route_id = routes.id)"""
QUERY = "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory'"
EXPECTED_COUNT = 2


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        connection = cluster.open_connection()
        connection.execute(SETUP)
        connection.execute(STATEMENT.format(join="," if options.control else "CROSS JOIN"))
        (lock_count,) = connection.execute(QUERY).fetchone()
        if lock_count != EXPECTED_COUNT:
            raise BugFound(f"expected {EXPECTED_COUNT} advisory locks, got {lock_count}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
