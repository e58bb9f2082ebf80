"""WAIT1, WAIT2: a waiting block whose inserts find all their rows got 40001 at its COMMIT.

Both sessions have quorate.on_conflict = wait. One runs two INSERT ... ON CONFLICT DO NOTHING for
rows that exist. The other updates a third row of the same leaf.

Trigger: no insert of the block adds a row. In the control, the second one does.
"""
import argparse
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ROUND_COUNT = 5
INSERT = "INSERT INTO tags VALUES (%s, 0) ON CONFLICT DO NOTHING"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        importer, updater = (
            cluster.open_connection(index, options="-c quorate.on_conflict=wait")
            for index in (0, 1)
        )
        importer.execute("CREATE TABLE tags (id int PRIMARY KEY, use_count int)")
        importer.execute("INSERT INTO tags VALUES (1, 0), (2, 0), (3, 0)")
        errors = []
        for round_index in range(ROUND_COUNT):
            # Any commit between the two inserts moves the snapshot, which hid the bug.
            time.sleep(0.5)
            importer.execute("BEGIN")
            importer.execute(INSERT, [1])
            importer.execute(INSERT, [10 + round_index if options.control else 2])
            updater.execute("UPDATE tags SET use_count = use_count + 1 WHERE id = 3")
            try:
                importer.execute("COMMIT")
            except psycopg.errors.SerializationFailure as error:
                errors.append(error.diag.message_primary)
        if errors:
            raise BugFound(
                f"expected no 40001, actual {len(errors)} in {ROUND_COUNT} commits: {errors[0]}"
            )


run_reproduction(reproduce_bug)
