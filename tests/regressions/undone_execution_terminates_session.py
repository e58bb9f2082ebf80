"""WAIT1, WAIT7: an execution that is undone has already terminated a session, or prepared a
statement.

All sessions have quorate.on_conflict = wait. A supervisor terminates the workers whose lease has
expired, and deletes their leases.
- In autocommit mode, without any conflict, the first execution terminates the worker. The second no
  longer finds it in pg_stat_activity if it has exited by then, so the lease stays.
- In a block, while the worker renews its lease, the statement must wait and then match no row. It
  terminates the worker before it waits.
- A trigger that executes PREPARE fails with 42P05 in its second execution.

Trigger: the side effect is part of the statement that locks the row. In the control, it is a
statement of its own.

Depends on timing. That applies only to the first case.
"""
import argparse
import concurrent.futures
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SETTINGS = "-c quorate.on_conflict=wait"
SCHEMA = """
CREATE TABLE leases (pid int PRIMARY KEY, is_expired bool);
CREATE TABLE counters (id int PRIMARY KEY, total int);
INSERT INTO counters VALUES (1, 0);
CREATE FUNCTION prepare_query() RETURNS trigger LANGUAGE plpgsql AS
$$ BEGIN EXECUTE 'PREPARE query AS SELECT 1'; RETURN NEW; END $$;
CREATE TRIGGER prepare_query AFTER UPDATE ON counters
FOR EACH ROW WHEN (NEW.total < 0) EXECUTE FUNCTION prepare_query()
"""
DELETE = "DELETE FROM leases WHERE is_expired AND pid IN (SELECT pid FROM pg_stat_activity)"


def execute_statement(connection: psycopg.Connection, statement: str) -> bool:
    """Returns whether statement has succeeded."""
    try:
        connection.execute(statement)
    except psycopg.Error:
        return False
    return True


def terminate_workers(supervisor: psycopg.Connection, is_control: bool) -> list[bool]:
    if not is_control:
        return [
            row[0] for row in supervisor.execute(f"{DELETE} RETURNING pg_terminate_backend(pid)")
        ]
    return [
        supervisor.execute(f"SELECT pg_terminate_backend({pid})").fetchone()[0]
        for (pid,) in supervisor.execute(f"{DELETE} RETURNING pid").fetchall()
    ]


def run_supervisor(cluster: Cluster, renews_lease: bool, is_control: bool) -> str:
    worker, supervisor = (cluster.open_connection(options=SETTINGS) for _ in range(2))
    worker.execute("DELETE FROM leases; INSERT INTO leases VALUES (pg_backend_pid(), true)")
    if renews_lease:
        worker.execute("BEGIN")
        worker.execute("UPDATE leases SET is_expired = false")
        supervisor.execute("BEGIN")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        results = pool.submit(terminate_workers, supervisor, is_control)
        time.sleep(1)
        is_alive = execute_statement(worker, "COMMIT")
        results = results.result()
    supervisor.execute("COMMIT")
    lease_count = supervisor.execute("SELECT count(*) FROM leases").fetchone()[0]
    return (
        f"results {results}, {lease_count} leases, worker {'alive' if is_alive else 'terminated'}"
    )


def run_trigger(cluster: Cluster, is_control: bool) -> str:
    holder, waiter = (cluster.open_connection(options=SETTINGS) for _ in range(2))
    holder.execute("BEGIN")
    holder.execute("UPDATE counters SET total = total + 1")
    waiter.execute("BEGIN")
    update = f"UPDATE counters SET total = {5 if is_control else -1}"
    with concurrent.futures.ThreadPoolExecutor() as pool:
        has_succeeded = pool.submit(execute_statement, waiter, update)
        time.sleep(0.5)
        holder.execute("COMMIT")
        return "success" if has_succeeded.result() else "an error"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        with cluster.open_connection() as connection:
            connection.execute(SCHEMA)
        outcomes = {
            "results [True], 0 leases, worker terminated": run_supervisor(
                cluster, False, options.control
            ),
            "results [], 1 leases, worker alive": run_supervisor(cluster, True, options.control),
            "success": run_trigger(cluster, options.control),
        }
    failures = [
        f"expected {expected}, actual {actual}"
        for expected, actual in outcomes.items()
        if expected != actual
    ]
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
