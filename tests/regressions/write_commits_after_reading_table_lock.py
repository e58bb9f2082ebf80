"""A write that is open during a LOCK TABLE must not commit after a holder that wrote no row.

With --control, the holder locks in EXCLUSIVE mode and commits.
"""
import concurrent.futures
import contextlib

import psycopg
from harness import BugFound, run_reproduction, start_cluster

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"


def run_holder(holder, mode, query, end):
    holder.execute(BEGIN)
    holder.execute(f"LOCK events IN {mode} MODE")
    rows = holder.execute(query).fetchall()
    holder.execute(end)
    return rows


def run_holder_beside_insert(inserter, holder, *arguments):
    """Commits the open INSERT once the holder has ended, or has waited for 2 s."""
    with concurrent.futures.ThreadPoolExecutor() as executor:
        future = executor.submit(run_holder, holder, *arguments)
        concurrent.futures.wait([future], timeout=2)
        with contextlib.suppress(psycopg.errors.SerializationFailure):
            inserter.execute("COMMIT")
        return future.result()


def check_schedules(inserter, holder, other, cases):
    failures = []
    for mode, end in cases:
        for schedule in ("poll", "setval"):
            other.execute("DROP TABLE IF EXISTS events")
            other.execute("CREATE TABLE events (id serial)")
            other.execute("INSERT INTO events DEFAULT VALUES")
            inserter.execute(BEGIN)
            inserter.execute("INSERT INTO events DEFAULT VALUES")
            if schedule == "poll":
                other.execute("INSERT INTO events DEFAULT VALUES")
                query = "SELECT id FROM events ORDER BY id"
                seen = run_holder_beside_insert(inserter, holder, mode, query, end)
                actual = other.execute(query).fetchall()
                if actual != seen:
                    failures.append(f"{mode}, {end}: the holder read {seen} of {actual}")
            else:
                query = "SELECT setval('events_id_seq', max(id)) FROM events"
                run_holder_beside_insert(inserter, holder, mode, query, end)
                other.execute("INSERT INTO events DEFAULT VALUES")
                actual = other.execute("SELECT id FROM events ORDER BY id").fetchall()
                if len(set(actual)) < len(actual):
                    failures.append(f"{mode}, {end}: duplicate ids after setval: {actual}")
    if failures:
        raise BugFound("expected a wait or 40001, got\n" + "\n".join(failures))


def reproduce_bug(options):
    cases = [("SHARE", "COMMIT"), ("EXCLUSIVE", "ROLLBACK")]
    if options.control:
        cases = [("EXCLUSIVE", "COMMIT")]
    with start_cluster(options, "--writers", 3, "--cache-mb", 64) as cluster:
        settings = "-c quorate.read_consistency=strong"
        check_schedules(*(cluster.open_connection(i, options=settings) for i in range(3)), cases)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
