"""A locking LATERAL item runs for all 100 depots, although an EXISTS selects two of them.

The client holds 100 advisory locks, or locks a job of every depot. A client with other depots then
gets no lock and no job. --control writes the EXISTS as the equivalent IN.
"""
import argparse

import psycopg
from harness import BugFound, run_reproduction, start_cluster

SETUP = """
    CREATE TABLE depots (id int PRIMARY KEY);
    CREATE TABLE jobs (id int PRIMARY KEY, depot_id int, state text DEFAULT 'ready');
    CREATE INDEX ON jobs (depot_id, id);
    CREATE TABLE assignments (worker_id int, depot_id int, PRIMARY KEY (worker_id, depot_id));
    INSERT INTO depots SELECT generate_series(1, 100);
    INSERT INTO jobs SELECT id, id FROM depots;
    INSERT INTO assignments SELECT id / 2, id FROM depots"""
TRIGGER = "EXISTS (SELECT FROM assignments WHERE worker_id = {} AND depot_id = depots.id)"
CONTROL = "depots.id IN (SELECT depot_id FROM assignments WHERE worker_id = {})"
STATEMENTS = {
    "advisory": """
        SELECT CASE WHEN is_locked THEN id END
        FROM depots, LATERAL pg_try_advisory_lock(id) is_locked WHERE {}""",
    "claim": """
        WITH claimed AS (
            SELECT job.id FROM depots, LATERAL (
                SELECT id FROM jobs WHERE depot_id = depots.id AND state = 'ready'
                ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) job
            WHERE {})
        UPDATE jobs SET state = 'running' FROM claimed WHERE jobs.id = claimed.id
        RETURNING jobs.id""",
}
EXPECTED_IDS = [[6, 7], [80, 81]]


def run_workers(connections: list[psycopg.Connection], condition: str) -> dict[str, list]:
    """Returns, for each statement, the IDs that each connection has locked."""
    results = {}
    for name, statement in STATEMENTS.items():
        results[name] = []
        for connection, worker_id in zip(connections, (3, 40)):
            connection.execute("BEGIN")
            cursor = connection.execute(statement.format(condition.format(worker_id)))
            results[name].append([locked_id for (locked_id,) in cursor])
        for connection in connections:
            connection.execute("ROLLBACK")
            connection.execute("SELECT pg_advisory_unlock_all()")
    return results


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connections = [cluster.open_connection(), cluster.open_connection()]
        connections[0].execute(SETUP)
        results = run_workers(connections, CONTROL if options.control else TRIGGER)
        if any(locked_ids != EXPECTED_IDS for locked_ids in results.values()):
            raise BugFound(f"expected IDs {EXPECTED_IDS} in every case, got {results}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
