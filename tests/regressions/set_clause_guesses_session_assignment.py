"""A function's SET clause guesses from values whether its body has used SET or SET LOCAL (FN15).

The session has app.tenant = 'north', and its transaction SET LOCAL app.tenant = 'south'. The
expected values after each call are those of PostgreSQL 15. The case local passes in release 0.4.0.

--control uses a body that changes no setting.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

# The value of the SET clause, the body, and the expected value after the call.
CASES = {
    "local": ("none", "SET LOCAL app.tenant = 'north'; SET app.audited = 'yes';", "south"),
    "session": ("north", "SET app.tenant = 'north';", "north"),
    "reset": ("none", "RESET ALL;", ""),
}


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        failures = []
        for name, (clause_value, body, expected) in CASES.items():
            if options.control:
                body, expected = "", "south"
            connection = cluster.open_connection()
            connection.execute(
                f"CREATE FUNCTION run_{name}() RETURNS void SET app.tenant = '{clause_value}'"
                f" LANGUAGE plpgsql AS $$BEGIN {body} END$$")
            connection.execute("SET app.tenant = 'north'")
            connection.execute(f"BEGIN; SET LOCAL app.tenant = 'south'; SELECT run_{name}()")
            actual = connection.execute("SHOW app.tenant").fetchone()[0]
            if actual != expected:
                failures.append(f"{name}: expected {expected!r}, actual {actual!r}")
        if failures:
            raise BugFound("\n".join(failures))


run_reproduction(reproduce_bug)
