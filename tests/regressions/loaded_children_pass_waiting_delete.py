"""A waiting transaction deletes a parent although a large transaction has committed its children.

The large transaction spills its leaves before the snapshot of the DELETE, and commits after the
DELETE. With --control, it starts after the DELETE.
"""
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

WAIT = "-c quorate.on_conflict=wait"
# Each case has the index of the loader's writer, its connection options, and the action of the
# foreign key.
CASES = [(0, "", ""), (1, "", ""), (1, WAIT, "ON DELETE CASCADE")]
LOAD = (
    "INSERT INTO children SELECT i / 500 + 1, i, repeat('x', 200) FROM generate_series(0, 49999) i"
)


def reproduce_bug(options):
    with start_cluster(options, "--writers", 2, "--cache-mb", 64) as cluster:
        deleter = cluster.open_connection(0, options=WAIT)
        deleter.execute("SET lock_timeout = '1s'")
        failures = []
        for case in CASES:
            writer_index, policy, action = case
            loader = cluster.open_connection(
                writer_index, options=f"-c quorate.read_consistency=strong {policy}"
            )
            loader.execute("SET lock_timeout = '1s'")
            loader.execute("DROP TABLE IF EXISTS children, parents")
            loader.execute("CREATE TABLE parents (id int PRIMARY KEY)")
            loader.execute("INSERT INTO parents SELECT generate_series(1, 100)")
            loader.execute(
                f"CREATE TABLE children (parent_id int REFERENCES parents {action}, line int,"
                " body text, PRIMARY KEY (parent_id, line))"
            )
            try:
                loader.execute("BEGIN")
                if not options.control:
                    loader.execute(LOAD)
                time.sleep(0.3)  # The deleter's writer applies the spills.
                deleter.execute("BEGIN")
                deleter.execute("DELETE FROM parents WHERE id = 30")
                if options.control:
                    loader.execute(LOAD)
                loader.execute("COMMIT")
                deleter.execute("COMMIT")
            except (psycopg.errors.SerializationFailure, psycopg.errors.LockNotAvailable):
                loader.execute("ROLLBACK")
                deleter.execute("ROLLBACK")
            (orphan_count,) = loader.execute(
                "SELECT count(*) FROM children WHERE parent_id NOT IN (SELECT id FROM parents)"
            ).fetchone()
            if orphan_count:
                failures.append(f"{case}: {orphan_count} orphans")
        if failures:
            raise BugFound("expected no child without a parent, got\n" + "\n".join(failures))


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
