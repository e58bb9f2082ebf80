"""BAK1: a restore by time omits earlier commits, or has later ones, if clocks are far apart.

The clock of writer-2 is 14 s ahead, and that of writer-3 an hour behind. Commits reach the other
writers 200 ms late. --control leaves the clocks unchanged.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster
from support.clock import restart_with_clock_offset
from support.repository import restore_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    location = ["--repository", options.scratch_directory / "repository"]
    with start_cluster(options, "--writers", 3, "--cache-lag-ms", 200) as source:
        source.open_connection().execute(
            "CREATE SEQUENCE ids CACHE 1; CREATE TABLE events (id int DEFAULT nextval('ids'))")
        source.run_cli("backup", *location)
        for name, offset_seconds in (("writer-2", 14), ("writer-3", -3600)):
            restart_with_clock_offset(source, name, 0 if options.control else offset_seconds)
        connections = [source.open_connection(index) for index in range(3)]
        for connection in reversed(connections):
            connection.execute("INSERT INTO events DEFAULT VALUES")
        (restore_time,) = connections[0].execute("SELECT clock_timestamp()::text").fetchone()
        for connection in reversed(connections):
            connection.execute("INSERT INTO events VALUES (0)")
        source.run_cli("backup", *location)
    arguments = [*location, "--to-time", restore_time]
    with restore_cluster(options, *arguments, check=False) as (target, result):
        if result.returncode:
            raise BugFound(f"expected the commits before {restore_time}, got: {result.stdout}")
        query = "SELECT array_agg(id ORDER BY id), nextval('ids') FROM events"
        actual = target.open_connection().execute(query).fetchone()
    if actual != ([1, 2, 3], 4):
        raise BugFound(f"expected the ids [1, 2, 3] and nextval 4, got {actual}")


run_reproduction(reproduce_bug)
