"""A generated DO block of 2.4 MB gets 53200 on an idle writer with writer_work_mem_mb = 256.

docs/plpgsql.md permits a program of 4 MiB, and 256 is the default on a machine with 1 GB. The block
is charged 256 bytes for each of its tokens before its first statement, up to half of the limit of a
statement, which exceeds the writer's share. Release 0.4.0 runs it.

--control sends the same statements as one query message, without the DO block.
"""
import argparse
import re

import psycopg
from harness import BugFound, run_reproduction, start_cluster

ROW_COUNT = 40_000
INSERT = "INSERT INTO rates VALUES ({}, 1, 2, 3, 4, 5, 6, 7, 8, 9);\n"


def reproduce_bug(options: argparse.Namespace) -> None:
    script = "".join(INSERT.format(index) for index in range(ROW_COUNT))
    with start_cluster(options, "--writers", 1, "--segments", 2) as cluster:
        cluster.run_cli("cluster", "stop")
        cluster_file = cluster.data_directory / "cluster.toml"
        text = re.sub(r"(?m)^writer_work_mem_mb.*", "", cluster_file.read_text())
        cluster_file.write_text(f"writer_work_mem_mb = 256\n{text}")
        cluster.start_nodes()
        connection = cluster.open_connection()
        columns = ", ".join(f"zone_{index} int" for index in range(9))
        connection.execute(f"CREATE TABLE rates (id int PRIMARY KEY, {columns})")
        try:
            connection.execute(script if options.control else f"DO $$BEGIN {script} END$$")
        except psycopg.errors.OutOfMemory as error:
            raise BugFound(f"expected {ROW_COUNT} rows, got 53200: {error.diag.message_primary}")


run_reproduction(reproduce_bug)
