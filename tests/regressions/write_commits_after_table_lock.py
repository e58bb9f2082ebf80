"""A READ COMMITTED write must not commit after a LOCK TABLE holder that it did not see.

One transaction adds an entry unless the period is closed. Another locks the entries, stores their
total and closes the period. In PostgreSQL one waits for the other, so the total always equals the
sum of the entries. With --control, the writer commits before the holder starts.
"""
import argparse
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any

from harness import BugFound, run_reproduction, start_cluster

BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
ADD_ENTRY = "INSERT INTO entries (amount) SELECT 5 FROM period WHERE NOT is_closed"
CLOSE_PERIOD = "UPDATE period SET is_closed = true, total = (SELECT sum(amount) FROM entries)"
SETUP = """DROP TABLE IF EXISTS entries, period;
    CREATE TABLE entries (id serial PRIMARY KEY, amount int);
    CREATE TABLE period (is_closed bool, total int);
    INSERT INTO period VALUES (false, 0); INSERT INTO entries (amount) VALUES (1)"""
WRITER, HOLDER = 0, 1


def make_schedules(mode: str) -> dict[str, list[tuple[int, str]]]:
    holder = [(HOLDER, statement) for statement in
              (BEGIN, f"LOCK entries IN {mode} MODE", CLOSE_PERIOD, "COMMIT")]
    begin, add_entry, commit = (WRITER, BEGIN), (WRITER, ADD_ENTRY), (WRITER, "COMMIT")
    return {
        "write before the lock": [begin, add_entry, *holder, commit],
        "write under the lock": [*holder[:3], begin, add_entry, holder[3], commit],
        "ROW EXCLUSIVE before the lock": [
            begin, (WRITER, "LOCK entries IN ROW EXCLUSIVE MODE"), add_entry, *holder, commit],
    }


def check_schedules(open_connection: Callable[[int], Any], is_control: bool) -> None:
    connections = [open_connection(index) for index in (WRITER, HOLDER)]
    executors = [ThreadPoolExecutor(1) for _ in connections]
    failures = []
    for mode in ("SHARE", "EXCLUSIVE", "ACCESS EXCLUSIVE"):
        for name, schedule in make_schedules(mode).items():
            connections[WRITER].execute(SETUP)
            futures = []
            for index, statement in sorted(schedule, key=lambda step: is_control and step[0]):
                futures.append(executors[index].submit(connections[index].execute, statement))
                wait(futures[-1:], timeout=1)
            for future in futures:
                error = future.exception(timeout=30)
                if error and getattr(error, "sqlstate", None) not in ("40001", "25P02"):
                    raise error
            is_closed, total, actual_sum = connections[WRITER].execute(
                "SELECT *, (SELECT sum(amount) FROM entries) FROM period").fetchone()
            if is_closed and total != actual_sum:
                failures.append(f"{mode}, {name}: total {total}, sum {actual_sum}")
    if failures:
        raise BugFound(f"expected 40001 or a total equal to the sum, got {failures}")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--writer-threads", 1) as cluster:
        check_schedules(
            lambda index: cluster.open_connection(
                index, options="-c quorate.read_consistency=strong"), options.control)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
