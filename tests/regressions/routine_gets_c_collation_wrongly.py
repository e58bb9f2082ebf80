"""A routine folds only ASCII letters where PostgreSQL 15 uses the default collation.

The collation "C" comes from an omitted argument's default, from the implicit cast of a text column
to a name parameter, or reaches a %TYPE variable of a column with the default collation.
--control calls routines without a name value.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE depots (title text, owner text);
INSERT INTO depots VALUES ('ÉVRY', 'billing');
CREATE FUNCTION fold_with_default(title text, author text DEFAULT {user}) RETURNS text
  LANGUAGE sql AS 'SELECT lower(title)';
CREATE FUNCTION fold_with_cast(title text, author {name_type}) RETURNS text
  LANGUAGE sql AS 'SELECT lower(title)';
CREATE FUNCTION fold_column_type(author text) RETURNS text LANGUAGE plpgsql AS $$
  DECLARE depot_title depots.title%TYPE;
  BEGIN SELECT title INTO depot_title FROM depots; RETURN lower(depot_title); END$$"""
CALLS = ["fold_with_default(title)", "fold_with_cast(title, owner)", "fold_column_type({user})"]


def reproduce_bug(options: argparse.Namespace) -> None:
    user, name_type = ("'billing'", "text") if options.control else ("current_user", "name")
    with start_cluster(options, "--writers", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute(SCHEMA.format(user=user, name_type=name_type))
        calls = [call.format(user=user) for call in CALLS]
        results = connection.execute(f"SELECT {', '.join(calls)} FROM depots").fetchone()
    if failures := {call: result for call, result in zip(calls, results) if result != "évry"}:
        raise BugFound(f"expected 'évry', actual {failures}")


run_reproduction(reproduce_bug)
