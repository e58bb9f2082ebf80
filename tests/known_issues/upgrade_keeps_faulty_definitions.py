"""OPS15: definitions of 0.1.0 keep fixed bugs, or change their result, after an upgrade.

tests/compatibility/faulty_definitions.sql has them. The expected values are those of PostgreSQL 15,
and for the view that of 0.1.0. --control creates the tables again after the upgrade, and omits the
view.
"""
import argparse

from harness import BugFound, run_reproduction
from support.fixtures import FIXTURE_DIRECTORY, extract_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    expected_values = {
        "SELECT count(*) FROM labels": 2,
        "SELECT scanned_at::text FROM scans": "2024-01-01 10:00:00.25",
    }
    with extract_cluster(options, "0.1.0/faulty_definitions_cluster.tar.xz") as cluster:
        cluster.start_nodes()
        connection = cluster.open_connection()
        if options.control:
            connection.execute("DROP TABLE labels, scans, visits CASCADE")
            connection.execute((FIXTURE_DIRECTORY / "faulty_definitions.sql").read_text())
        else:
            expected_values["TABLE changed_visits"] = "2024-01-01 00:00:00"
        connection.execute("ALTER TABLE labels DROP CONSTRAINT unique_code")
        connection.execute("INSERT INTO labels VALUES (1), (1) ON CONFLICT DO NOTHING")
        connection.execute("ALTER TABLE scans ALTER scanned_at TYPE timestamp")
        connection.execute("INSERT INTO scans VALUES (1)")
        failures = [f"{query}: expected {expected!r}, actual {actual!r}"
                    for query, expected in expected_values.items()
                    if (actual := connection.execute(query).fetchone()[0]) != expected]
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
