"""P3: the first query of a REPEATABLE READ block missed the commits since an earlier NOTIFY.

In PostgreSQL, NOTIFY takes no snapshot. --control sends it after the first query.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster, wait_until

# The statements between NOTIFY and the rival's commit, and those after the first query.
CASES = [
    ([], []),
    (["NOTIFY jobs, 'second'"], ["UPDATE counters SET total = total + 1"]),
    (["SAVEPOINT early"], ["ROLLBACK TO early"]),
    (["SET TRANSACTION READ ONLY", "SET LOCAL quorate.read_consistency = strong"], []),
]
INCREMENT = "UPDATE counters SET total = total + 1 RETURNING total"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        sender, rival = cluster.open_connection(0), cluster.open_connection(1)
        payloads = []
        rival.add_notify_handler(lambda notification: payloads.append(notification.payload))
        rival.execute("CREATE TABLE counters AS SELECT 0 AS total; LISTEN jobs")
        for index, (early_statements, late_statements) in enumerate(CASES):
            notify = f"NOTIFY jobs, '{index}'"
            sender.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            for statement in [] if options.control else [notify, *early_statements]:
                sender.execute(statement)
            expected = rival.execute(INCREMENT).fetchall()
            if (actual := sender.execute("TABLE counters").fetchall()) != expected:
                raise BugFound(f"after {early_statements}: expected {expected}, actual {actual}")
            for statement in [notify] if options.control else late_statements:
                sender.execute(statement)
            sender.execute("COMMIT")
            if not wait_until(lambda: rival.execute("") and str(index) in payloads, 30):
                raise BugFound(f"expected the payload {index}, actual {payloads}")


run_reproduction(reproduce_bug)
