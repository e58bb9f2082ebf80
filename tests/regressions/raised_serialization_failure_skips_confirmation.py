"""TXN12, TXN11, F4: an error that a routine raises with SQLSTATE 40001 reports unconfirmed data.

The routine is an optimistic version check that raises serialization_failure with the version found.

1. With quorate.on_conflict = wait, it reports the version of an update that is still collecting
   votes. That update's writer is killed, and the version never exists.
2. With default settings, it fails on a version that an acknowledged commit of another writer has
   already replaced. PostgreSQL updates the row.

Trigger: ERRCODE 40001. In the control, the routine raises P0001.
"""
import argparse
import concurrent.futures
import signal
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE orders (id int PRIMARY KEY, version int);
INSERT INTO orders VALUES (1, 1);
CREATE FUNCTION update_order(expected_version int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE found_version int := (SELECT version FROM orders WHERE id = 1);
BEGIN
  IF found_version <> expected_version THEN
    RAISE 'found version %', found_version USING ERRCODE = '{sqlstate}';
  END IF;
  UPDATE orders SET version = version + 1 WHERE id = 1;
  RETURN found_version + 1;
END $$
"""
ROUND_COUNT = 10


def execute_query(connection: psycopg.Connection, query: str) -> int | str:
    try:
        return connection.execute(query).fetchone()[0]
    except psycopg.Error as error:
        return f"{error.sqlstate}: {error.diag.message_primary}"


def check_acknowledged_version(cluster: Cluster) -> str | None:
    first, second = cluster.open_connection(0), cluster.open_connection(1)
    # writer-2 then gets each entry about 100 ms after its acknowledgement.
    cluster.run_cli("cluster", "fault", "partition", "writer-1", "--peers", "writer-2")
    for _ in range(ROUND_COUNT):
        time.sleep(0.7)
        execute_query(second, "SELECT version FROM orders")
        version = execute_query(
            first, "UPDATE orders SET version = version + 1 RETURNING version")
        result = execute_query(second, f"SELECT update_order({version})")
        if result != version + 1:
            return (f"update_order({version}) after that commit: expected {version + 1}, "
                    f"actual {result!r}")
    return None


def check_undecided_version(cluster: Cluster) -> str | None:
    updater = cluster.open_connection(0)
    caller = cluster.open_connection(0, options="-c quorate.on_conflict=wait")
    version = execute_query(updater, "UPDATE orders SET version = version + 1 RETURNING version")
    version = execute_query(caller, f"SELECT update_order({version})")
    cluster.run_cli("cluster", "fault", "partition", "writer-1", "--peers", "storage")
    with concurrent.futures.ThreadPoolExecutor() as pool:
        pool.submit(execute_query, updater,
                    "UPDATE orders SET version = 999 WHERE id = 1 RETURNING 1")
        time.sleep(0.1)
        future = pool.submit(execute_query, caller, f"SELECT update_order({version})")
        time.sleep(0.4)
        cluster.signal_nodes(signal.SIGKILL, "writer-1")
    time.sleep(2)
    final_version = execute_query(cluster.open_connection(1), "SELECT version FROM orders")
    if "version 999" in str(future.result()) and final_version != 999:
        return ("expected no result with version 999, which never committed, "
                f"actual {future.result()!r}")
    return None


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        cluster.open_connection().execute(
            SCHEMA.format(sqlstate="P0001" if options.control else "40001"))
        failures = [check_acknowledged_version(cluster), check_undecided_version(cluster)]
    if any(failures):
        raise BugFound("; ".join(filter(None, failures)))


run_reproduction(reproduce_bug)
