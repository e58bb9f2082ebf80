"""BAK1, BAK2: the loss of one zone lets another zone's slow clock withdraw an hour of the archive.

The clocks of zone b are an hour behind, which B9 corrects. Zone c then fails, after the archive has
passed the restore time. --control keeps zone c running.
"""
import argparse
import signal
import time

from harness import BugFound, run_reproduction, start_cluster
from support.clock import restart_with_clock_offset
from support.repository import restore_cluster, start_archiver


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    location = ["--repository", repository]
    with start_cluster(options, "--writers", 3) as source:
        nodes = source.get_nodes()
        slow_nodes, failing_nodes = (
            [name for name in nodes if nodes[name]["zone"] == nodes[writer]["zone"]]
            for writer in ("writer-2", "writer-3"))
        for name in slow_nodes:
            restart_with_clock_offset(source, name, -3600)
        connection = source.open_connection()
        connection.execute("CREATE TABLE invoices (id int)")
        source.run_cli("backup", *location)
        with start_archiver(source, repository) as archiver:
            try:
                connection.execute("INSERT INTO invoices SELECT generate_series(1, 100)")
                (restore_time,) = connection.execute("SELECT clock_timestamp()::text").fetchone()
                connection.execute("DELETE FROM invoices")
                time.sleep(4)
                if not options.control:
                    source.signal_nodes(signal.SIGKILL, *failing_nodes)
                time.sleep(4)
                query = "SELECT now()::text WHERE now() < %s"
                if row := source.open_connection(1).execute(query, [restore_time]).fetchone():
                    raise BugFound(f"expected now() after {restore_time} on writer-2, got {row}")
            finally:
                archiver.terminate()
    arguments = [*location, "--to-time", restore_time]
    with restore_cluster(options, *arguments, check=False) as (target, result):
        if result.returncode:
            raise BugFound(f"expected a restore to {restore_time}, got: {result.stdout}")
        (row_count,) = target.open_connection().execute("SELECT count(*) FROM invoices").fetchone()
    if row_count != 100:
        raise BugFound(f"expected 100 rows at {restore_time}, got {row_count}")


run_reproduction(reproduce_bug)
