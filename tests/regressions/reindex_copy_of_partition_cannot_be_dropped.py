"""SCH4, docs/schema.md: the _ccnew copy that REINDEX leaves on a partition cannot be dropped.

The writer is killed while it rebuilds an index that a partition has inherited. The manual says to
drop the copy, which PostgreSQL 15 allows. --control uses an index that only the partition has.
Depends on timing.
"""
import argparse
import contextlib
import os
import signal
import threading

import psycopg
from harness import BugFound, run_reproduction, start_cluster, wait_until

COPY_QUERY = "SELECT relname FROM pg_class WHERE relname LIKE '%ccnew'"


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--writer-threads", 2) as cluster:
        builder, operator = cluster.open_connection(0), cluster.open_connection(1)
        operator.execute(f"""
            CREATE TABLE scans (day int, code text) PARTITION BY LIST (day);
            CREATE TABLE scans_1 PARTITION OF scans FOR VALUES IN (1);
            CREATE INDEX ON {"scans_1" if options.control else "scans"} (code)""")
        operator.execute(
            "INSERT INTO scans SELECT 1, md5(n::text) FROM generate_series(1, 300000) n")
        process_id = cluster.get_nodes()["writer-1"]["pid"]

        def run_reindex() -> None:
            with contextlib.suppress(psycopg.OperationalError):
                builder.execute("REINDEX INDEX scans_1_code_idx")

        threading.Thread(target=run_reindex, daemon=True).start()
        if not wait_until(lambda: operator.execute(COPY_QUERY).fetchall(), 30):
            raise RuntimeError("REINDEX ended before its copy was visible")
        os.kill(process_id, signal.SIGKILL)
        (copy_name,) = operator.execute(COPY_QUERY).fetchone()
        try:
            operator.execute(f"DROP INDEX {copy_name}")
        except psycopg.errors.DependentObjectsStillExist as error:
            raise BugFound(f"DROP INDEX {copy_name}: expected success, got 2BP01 {error}") from None


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
