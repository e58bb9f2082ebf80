"""SQL1: the search keys of `id IN (SELECT ...)` get 53200 at a size that commit 9e4685c handles.

With --control, the subquery has a tenth of the rows.
"""
import argparse

import psycopg

from harness import BugFound, run_reproduction, start_cluster

KEY_COUNT = 5_000_000


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.run_cli("cluster", "stop")
        cluster_file = cluster.data_directory / "cluster.toml"
        lines = [line for line in cluster_file.read_text().splitlines(keepends=True)
                 if not line.startswith("writer_work_mem_mb")]
        cluster_file.write_text("writer_work_mem_mb = 256\n" + "".join(lines))
        cluster.start_nodes()
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE parcels (id int PRIMARY KEY)")
        connection.execute("INSERT INTO parcels VALUES (1)")
        key_count = KEY_COUNT // 10 if options.control else KEY_COUNT
        try:
            connection.execute(
                f"SELECT id FROM parcels WHERE id IN (SELECT generate_series(1, {key_count}))")
        except psycopg.errors.OutOfMemory as error:
            raise BugFound(f"expected one row, actual 53200: {error}") from error


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
