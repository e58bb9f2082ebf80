"""FEED2: the feed must not delete a parent before an earlier transaction inserts its child.

Writer 1 inserts a parcel on a truck and moves it to another truck, in one transaction. After that
commit is acknowledged, writer 2 deletes the first truck, whose foreign key check finds no parcel.
The feed can have the deletion first, so a consumer with the same foreign key cannot apply the
insertion. Messages from writer 1 to writer 2 are delayed by DELAY_MS (50). Depends on timing.

With --control, writer 1 runs both transactions.
"""
import argparse
import os
import re

from harness import BugFound, run_reproduction, start_cluster

ROUND_COUNT = 500
SCHEMA = """
    CREATE TABLE trucks (id int PRIMARY KEY);
    CREATE TABLE parcels (id int PRIMARY KEY, truck_id int REFERENCES trucks);
    CREATE INDEX ON parcels (truck_id);
    INSERT INTO trucks SELECT generate_series(1, 5000);
    INSERT INTO parcels SELECT -g, g FROM generate_series(1001, 5000) g;
    CREATE PUBLICATION fleet FOR TABLE trucks, parcels"""


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--writer-threads", 1) as cluster:
        loader = cluster.open_connection(0)
        dispatcher = cluster.open_connection(0 if options.control else 1)
        loader.execute(SCHEMA)
        loader.execute("SELECT pg_create_logical_replication_slot('audit', 'test_decoding')")
        # Equal snapshots are ordered by each writer's count of published commits.
        for truck_id in range(6000, 6010):
            loader.execute(f"INSERT INTO trucks VALUES ({truck_id})")
        if delay_ms := int(os.environ.get("DELAY_MS", 50)):
            subcommand = ["delay", "writer-1", "--peers", "writer-2", "--ms", delay_ms]
            cluster.run_cli("cluster", "fault", *subcommand)
        for truck_id in range(1, ROUND_COUNT + 1):
            with loader.transaction():
                loader.execute(f"INSERT INTO parcels VALUES ({truck_id}, {truck_id})")
                loader.execute(f"UPDATE parcels SET truck_id = 5000 WHERE id = {truck_id}")
            dispatcher.execute(f"DELETE FROM trucks WHERE id = {truck_id}")
        changes = loader.execute(
            "SELECT data FROM pg_logical_slot_get_changes('audit', NULL, NULL)"
        )
        deleted_ids, orphan_ids = set(), []
        for (change,) in changes:
            if match := re.search(r"trucks: DELETE: id\[integer\]:(\d+)", change):
                deleted_ids.add(match[1])
            match = re.search(r"parcels: INSERT: .* truck_id\[integer\]:(\d+)", change)
            if match and match[1] in deleted_ids:
                orphan_ids.append(match[1])
        assert len(deleted_ids) == ROUND_COUNT
        if orphan_ids:
            raise BugFound(
                f"expected each parcel before the deletion of its truck; {len(orphan_ids)} of "
                f"{ROUND_COUNT} follow it, the first on truck {orphan_ids[0]}"
            )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
