"""The output of pg_dump did not load for signatures of 0.4.0 and for stale regprocedure values.

That release discarded DEFAULT NULL, so a required parameter can follow an optional one. A
regprocedure value can outlive its routine, and its table then lost all rows.

--control uses a logical backup in place of the dump.
"""
import argparse
import subprocess

from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
    SET quorate.restore_mode = on;
    CREATE FUNCTION get_price(weight int) RETURNS int LANGUAGE sql AS 'SELECT weight';
    CREATE FUNCTION get_price(weight int DEFAULT 1, coupon text) RETURNS int
      LANGUAGE sql AS 'SELECT weight + 1';
    CREATE FUNCTION route_parcel(id int) RETURNS int LANGUAGE sql AS 'SELECT id';
    CREATE TABLE handlers (handler regprocedure DEFAULT 'get_price(int)');
    INSERT INTO handlers VALUES ('route_parcel(int)'), (DEFAULT);
    CREATE VIEW prices AS SELECT get_price(5), 'get_price(int)'::regprocedure AS routine;
    DROP FUNCTION route_parcel"""
QUERY = """
    SELECT get_price, routine::text, get_price(coupon => 'x'), handler::text
    FROM prices, handlers ORDER BY 4"""


def reproduce_bug(options: argparse.Namespace) -> None:
    backup_path = options.scratch_directory / "backup"
    with start_cluster(options, "--writers", 1) as source:
        source.open_connection().execute(SCHEMA)
        source.run_cli("backup", "--output", backup_path)
        dump = subprocess.check_output(["pg_dump", source.dsns[0]], text=True)
    with start_cluster(options, "--writers", 1, name="target", port_offset=100) as target:
        if options.control:
            target.run_cli("restore", "--input", backup_path)
        else:
            command = ["psql", "-Xq", "--set=ON_ERROR_STOP=1", target.dsns[0]]
            load = subprocess.run(command, input=dump, capture_output=True, text=True)
            if load.returncode:
                raise BugFound(f"expected a complete load, actual {load.stderr}")
        actual = target.open_connection().execute(QUERY).fetchall()
    expected = [(5, "get_price(integer)", 2, f"{name}(integer)")
                for name in ("get_price", "route_parcel")]
    if actual != expected:
        raise BugFound(f"expected {expected}, actual {actual}")


run_reproduction(reproduce_bug)
