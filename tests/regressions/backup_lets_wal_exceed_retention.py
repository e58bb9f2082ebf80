"""After one backup without an archiver, small commits grow each WAL far beyond log_retention_mb.

The hold limits the bytes of entries, but each commit of a lone client takes a 4 KiB frame.
--control omits the backup.
"""
import argparse
import subprocess

from harness import BugFound, run_reproduction, start_cluster

RETENTION_MIB = 16
MAX_WAL_MIB = 10 * RETENTION_MIB
BATCH_SIZE = 5000
COMMIT_COUNT = 55_000


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--writer-threads", 1) as cluster:
        cluster.run_cli("cluster", "stop")
        path = cluster.data_directory / "cluster.toml"
        path.write_text(f"log_retention_mb = {RETENTION_MIB}\n{path.read_text()}")
        cluster.start_nodes()
        cluster.open_connection().execute("CREATE TABLE counters AS SELECT 0 AS total")
        if not options.control:
            cluster.run_cli("backup", "--repository", options.scratch_directory / "repository")
        for commit_count in range(BATCH_SIZE, COMMIT_COUNT + 1, BATCH_SIZE):
            subprocess.run(["psql", cluster.dsns[0], "-Xq"], check=True, text=True,
                           input="UPDATE counters SET total = total + 1;\n" * BATCH_SIZE)
            wal_files = cluster.data_directory.glob("storage-1/wal/wal-*")
            wal_mib = sum(file.stat().st_blocks * 512 for file in wal_files) >> 20
            print(f"{commit_count} commits: {wal_mib} MiB")
        if wal_mib > MAX_WAL_MIB:
            raise BugFound(f"expected a WAL of at most {MAX_WAL_MIB} MiB with "
                           f"log_retention_mb = {RETENTION_MIB}, got {wal_mib} MiB")


run_reproduction(reproduce_bug)
