"""Known bug 10 (SCH1): a tzdata update on all writers silently corrupts an expression index.

TZDIR points the writers at a private copy of the zone files, in which Europe/Berlin then gets other
rules. After a restart, an index lookup misses a row that a scan finds. --control changes no rule.
"""
import argparse
import os
import shutil

import psycopg
from harness import BugFound, run_reproduction, start_cluster

LOCAL_TIME = "(created_at AT TIME ZONE 'Europe/Berlin')"


def check_index_state(
    connection: psycopg.Connection, expected_problem_count: int, expected_sqlstate: str
) -> None:
    problems = connection.execute("SELECT unnest(quorate_verify_tables())").fetchall()
    sqlstate = None
    try:
        connection.execute("INSERT INTO scans SELECT 0, created_at FROM scans WHERE id = 200")
    except psycopg.DatabaseError as error:
        sqlstate = error.sqlstate
    if len(problems) != expected_problem_count or sqlstate != expected_sqlstate:
        raise BugFound(
            f"expected {expected_problem_count} problems and {expected_sqlstate} for a duplicate, "
            f"got {problems} and {sqlstate}"
        )


def reproduce_bug(options: argparse.Namespace) -> None:
    zone_directory = options.scratch_directory / "zoneinfo"
    shutil.copytree(
        "/usr/share/zoneinfo",
        zone_directory,
        ignore=shutil.ignore_patterns("posix", "right", "localtime"),
    )
    os.environ["TZDIR"] = str(zone_directory)
    with start_cluster(options, "--writers", 2) as cluster:
        cluster.open_connection().execute(
            "CREATE TABLE scans (id integer PRIMARY KEY, created_at timestamptz);"
            f"CREATE UNIQUE INDEX ON scans ({LOCAL_TIME});"
            "CREATE INDEX ON scans ((created_at AT TIME ZONE 'America/Chicago'));"
            "CREATE INDEX ON scans ((created_at AT TIME ZONE lower('Europe/Berlin')));"
            "INSERT INTO scans SELECT n, timestamptz '2030-01-01 12:00Z' + n * interval '1 day' "
            "FROM generate_series(1, 2000) n"
        )
        cluster.run_cli("cluster", "stop")
        if not options.control:
            # Europe/Berlin abolishes daylight saving time.
            shutil.copy(zone_directory / "Etc/GMT-1", zone_directory / "Europe/Berlin")
            rules = (zone_directory / "tzdata.zi").read_text().split("\n", 1)[1]
            (zone_directory / "tzdata.zi").write_text("# version 2099a\n" + rules)
        cluster.run_cli("cluster", "start")
        connection = cluster.open_connection()
        (local_time,) = connection.execute(
            f"SELECT {LOCAL_TIME} FROM scans WHERE id = 200"
        ).fetchone()
        rows = connection.execute(
            f"SELECT id FROM scans WHERE {LOCAL_TIME} = %s", [local_time]
        ).fetchall()
        if rows != [(200,)]:
            raise BugFound(f"expected row 200 for the local time {local_time}, got {rows}")
        if not options.control:
            check_index_state(connection, expected_problem_count=2, expected_sqlstate="55000")
        connection.execute("REINDEX TABLE scans")
        check_index_state(connection, expected_problem_count=0, expected_sqlstate="23505")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
