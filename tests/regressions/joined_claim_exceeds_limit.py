"""UPDATE ... WHERE id IN (a join with a LIMIT 3 FOR UPDATE subquery) changes every job.

No subquery is correlated. --control omits the redundant outer condition on state.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SETUP = """
    CREATE TABLE parcels (id int PRIMARY KEY, is_held boolean DEFAULT false);
    CREATE TABLE jobs (parcel_id int PRIMARY KEY, state text DEFAULT 'ready');
    CREATE INDEX ON jobs (state, parcel_id);
    INSERT INTO parcels SELECT generate_series(1, 2000);
    INSERT INTO jobs SELECT id FROM parcels"""
CLAIM_JOBS = """
    UPDATE jobs SET state = 'running' WHERE parcel_id IN (
        SELECT parcels.id FROM parcels JOIN (
            SELECT parcel_id FROM jobs WHERE state = 'ready'
            ORDER BY parcel_id LIMIT 3 FOR UPDATE SKIP LOCKED) claimed
        ON claimed.parcel_id = parcels.id WHERE NOT parcels.is_held)"""
REDUNDANT_CONDITION = " AND state = 'ready'"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SETUP)
        connection.execute(CLAIM_JOBS + ("" if options.control else REDUNDANT_CONDITION))
        [(running_count,)] = connection.execute(
            "SELECT count(*) FROM jobs WHERE state = 'running'"
        ).fetchall()
        if running_count != 3:
            raise BugFound(f"expected 3 running jobs, got {running_count}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
