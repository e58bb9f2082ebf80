"""READ COMMITTED: a VOLATILE function under a scan converts a new table's regclass to a number.

Its query finds the table at a new snapshot, but the assignment to a text variable uses the catalog
of the statement's start. --control creates the table before the block.
"""
import argparse

from harness import run_reproduction
from routine_sees_row_without_its_table import check_function

SCHEMA = """
CREATE TABLE depots AS SELECT 1 AS id;
CREATE TABLE registry (depot_id int, table_name text);
CREATE FUNCTION find_missing_table(depot int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE resolved_name text;
BEGIN
  SELECT to_regclass(table_name) INTO resolved_name FROM registry WHERE depot_id = depot;
  RETURN nullif(resolved_name, 'scans_1');
END $$"""


def reproduce_bug(options: argparse.Namespace) -> None:
    check_function(options, SCHEMA)


run_reproduction(reproduce_bug)
