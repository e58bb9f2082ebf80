"""BAK1: a restore from several processes ends only once every node has every part.

Part 2 finishes, and then a storage node restarts, which discards its pages. Part 1 must wait until
part 2 has been repeated.
"""
import argparse
import contextlib
import subprocess

from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.node_control import kill_named_nodes, start_named_nodes

SUMMARY_QUERY = "SELECT count(*), md5(string_agg(label, '' ORDER BY id)) FROM parcels"


def reproduce_bug(options: argparse.Namespace) -> None:
    repository = options.scratch_directory / "repository"
    with start_cluster(options, "--writers", 1, name="source") as source:
        connection = source.open_connection()
        connection.execute("CREATE TABLE parcels (id serial PRIMARY KEY, label text)")
        # Enough for pages in each of the 16 segments.
        connection.execute("INSERT INTO parcels (label) SELECT repeat(md5(random()::text), 10) "
                           "FROM generate_series(1, 30000)")
        expected = connection.execute(SUMMARY_QUERY).fetchone()
        source.run_cli("backup", "--repository", repository)

    with contextlib.ExitStack() as cleanup:
        target = cleanup.enter_context(start_cluster(options, "--writers", 1, port_offset=100))
        names = [name for name, node in target.get_nodes().items() if node["role"] == "storage"]
        target.run_cli("cluster", "stop")
        for name in names:
            directory = target.data_directory / name
            directory.rename(options.scratch_directory / name)
            command = [options.quorate, "create-volume", "--for-restore", "--data-dir", directory]
            subprocess.run(command, check=True)
        start_named_nodes(target, *names)

        def build_command(part_number: int) -> list[str]:
            return [options.quorate, "restore", f"--repository={repository}",
                    f"--cluster-file={target.data_directory / 'cluster.toml'}",
                    f"--part={part_number}", "--parts=3"]

        subprocess.run(build_command(2), check=True)
        kill_named_nodes(target, names[0])
        start_named_nodes(target, names[0])
        subprocess.run(build_command(3), check=True)
        log_path = options.scratch_directory / "part-1.log"
        with open(log_path, "w") as log:
            first_part = subprocess.Popen(build_command(1), stdout=log, stderr=log)
        cleanup.callback(first_part.kill)
        if not wait_until(lambda: "waiting for --part 2\n" in log_path.read_text(), 60):
            raise BugFound(f"expected a wait for part 2, got: {log_path.read_text()}")
        subprocess.run(build_command(2), check=True)
        if first_part.wait(120):
            raise BugFound(f"expected part 1 to succeed, got: {log_path.read_text()}")
        wait_until(lambda: all(target.get_nodes()[name]["state"] == "up" for name in names), 60)
        target.start_nodes()
        if (actual := target.open_connection().execute(SUMMARY_QUERY).fetchone()) != expected:
            raise BugFound(f"expected {expected}, got {actual}")


run_reproduction(reproduce_bug)
