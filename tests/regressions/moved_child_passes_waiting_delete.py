"""A waiting transaction deletes a parent although a child of it has committed.

A default session inserts the child while the DELETE is open. Another waiting session then moves the
child to another leaf, and keeps its foreign key. With --control, the child is not moved.
"""
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

COLUMNS = "id int, state text, parent_id int REFERENCES parents {action}"
FILL = "INSERT INTO children SELECT i, 'done', 2 FROM generate_series(10, 5000) i"
# Each case has the definition of children, and the statement that moves child 1.
CASES = {
    "new primary key, no index": (
        f"CREATE TABLE children ({COLUMNS}, PRIMARY KEY (id))",
        "UPDATE children SET id = 9000 WHERE id = 1",
    ),
    "ordinary column of the foreign key's index": (
        f"CREATE TABLE children ({COLUMNS}, PRIMARY KEY (id));"
        "CREATE INDEX ON children (parent_id, state, id);"
        "INSERT INTO children SELECT i, 'open ' || i, 1 FROM generate_series(6000, 8000) i",
        "UPDATE children SET state = 'paid' WHERE id = 1",
    ),
}


def reproduce_bug(options):
    with start_cluster(options, "--writers", 3, "--cache-mb", 64) as cluster:
        deleter, mover = (
            cluster.open_connection(index, options="-c quorate.on_conflict=wait")
            for index in (0, 1)
        )
        inserter = cluster.open_connection(2, options="-c quorate.read_consistency=strong")
        failures = []
        for name, (definition, move) in CASES.items():
            for action in ("", "ON DELETE CASCADE"):
                inserter.execute("DROP TABLE IF EXISTS children, parents")
                inserter.execute("CREATE TABLE parents (id int PRIMARY KEY)")
                inserter.execute("INSERT INTO parents VALUES (1), (2)")
                inserter.execute(definition.format(action=action))
                inserter.execute(FILL)
                time.sleep(1)  # The writers apply the load, whose leaves also count as optimistic.
                deleter.execute("BEGIN")
                if not action:
                    deleter.execute("DELETE FROM children WHERE parent_id = 1")
                deleter.execute("DELETE FROM parents WHERE id = 1")
                inserter.execute("INSERT INTO children VALUES (1, 'new', 1)")
                if not options.control:
                    mover.execute(move)
                try:
                    deleter.execute("COMMIT")
                except psycopg.errors.SerializationFailure:
                    pass
                orphans = inserter.execute(
                    "SELECT * FROM children WHERE parent_id NOT IN (SELECT id FROM parents)"
                ).fetchall()
                if orphans:
                    failures.append(f"{name} {action}: {orphans}")
        if failures:
            raise BugFound("expected no child without a parent, got\n" + "\n".join(failures))


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
