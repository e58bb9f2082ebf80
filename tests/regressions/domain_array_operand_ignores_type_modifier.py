"""An untyped operand beside an array of a domain is read without the domain's type modifier.

For a domain over interval day, '90' becomes 90 seconds. The control casts the operands.
"""
from harness import BugFound, run_reproduction, start_cluster

SCHEMA = """
CREATE DOMAIN days AS interval day;
CREATE TABLE plans (delays days[]);
INSERT INTO plans VALUES ('{1}');
"""
QUERY = """SELECT delays = '{{1}}'{0}, (delays || '{{90}}'{0})[2]::text,
    (CASE WHEN true THEN '{{5}}'{0} ELSE delays END)[1]::text FROM plans"""
EXPECTED = (True, "90 days", "5 days")


def reproduce_bug(options):
    with start_cluster(options, "--writers", 1) as cluster, cluster.open_connection() as connection:
        connection.execute(SCHEMA)
        actual = connection.execute(QUERY.format("::days[]" if options.control else "")).fetchone()
    if actual != EXPECTED:
        raise BugFound(f"expected {EXPECTED}, actual {actual}")


run_reproduction(reproduce_bug)
