"""A filter on a computed column of a SKIP LOCKED subquery locks the rows that it rejects.

--control filters on a stored column.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

JOBS = "SELECT id, depot, depot + 10 AS region FROM jobs FOR UPDATE SKIP LOCKED"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        holder, worker = cluster.open_connection(), cluster.open_connection()
        holder.execute("CREATE TABLE jobs (id int PRIMARY KEY, depot int)")
        holder.execute("INSERT INTO jobs VALUES (1, 1), (2, 2), (3, 3)")
        holder.execute(f"CREATE VIEW free_jobs AS {JOBS}")
        condition = "depot = 2" if options.control else "region = 12"
        for source in [f"({JOBS}) j", f"(SELECT *, -id AS n FROM ({JOBS}) j) k", "free_jobs"]:
            with holder.transaction():
                held = holder.execute(f"SELECT id FROM {source} WHERE {condition}").fetchall()
                free = worker.execute(f"SELECT id FROM ({JOBS}) j ORDER BY id").fetchall()
            if (held, free) != ([(2,)], [(1,), (3,)]):
                raise BugFound(f"{source}: expected job 2 held and two free, got {held} and {free}")


run_reproduction(reproduce_bug)
