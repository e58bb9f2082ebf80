"""SCH4, SCH3: the same CREATE INDEX after a writer's death leaves the incomplete index behind.

Trigger: a writer is killed during an online index build, and the client repeats its statement.
1. The statement has no index name. It builds a second index, and the first stays incomplete.
2. The repeated CREATE UNIQUE INDEX fails on a duplicate. Its index is not dropped.

The control names the index, and has no duplicate.
"""
import os
import signal
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def list_indexes(connection, table):
    return connection.execute(
        "SELECT indexrelid::regclass::text, indisvalid FROM pg_index"
        f" WHERE indrelid = '{table}'::regclass AND NOT indisprimary ORDER BY 1"
    ).fetchall()


def interrupt_build(cluster, survivor, table, statement):
    survivor.execute(
        f"""CREATE TABLE {table} (id int PRIMARY KEY, code text);
        INSERT INTO {table} SELECT n, md5(n::text) FROM generate_series(1, 450000) n"""
    )
    process_id = cluster.get_nodes()["writer-1"]["pid"]
    builder = cluster.open_connection(0)
    builder.pgconn.send_query(statement.encode())
    deadline = time.monotonic() + 10
    while not list_indexes(survivor, table) and time.monotonic() < deadline:
        pass
    os.kill(process_id, signal.SIGKILL)
    time.sleep(1)
    if [is_valid for _, is_valid in list_indexes(survivor, table)] != [False]:
        raise RuntimeError(f"the kill missed the build of {statement}")
    cluster.start_nodes()


def reproduce_bug(options):
    failures = []
    with start_cluster(options, "--writers", 2) as cluster:
        survivor = cluster.open_connection(1)
        statement = f"CREATE INDEX {'parcels_code' * options.control} ON parcels (code)"
        interrupt_build(cluster, survivor, "parcels", statement)
        survivor.execute(statement)
        if len(indexes := list_indexes(survivor, "parcels")) != 1:
            failures.append(f"`{statement}` left {indexes}")

        statement = "CREATE UNIQUE INDEX labels_code ON labels (code)"
        interrupt_build(cluster, survivor, "labels", statement)
        if not options.control:
            survivor.execute("INSERT INTO labels VALUES (0, md5('1'))")
        try:
            survivor.execute(statement)
        except psycopg.errors.UniqueViolation:
            if indexes := list_indexes(survivor, "labels"):
                failures.append(f"`{statement}` failed with 23505, and left {indexes}")
    if failures:
        raise BugFound("expected no incomplete index; actual: " + "; ".join(failures))


run_reproduction(reproduce_bug)
