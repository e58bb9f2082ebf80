"""Under READ COMMITTED, a statement that PostgreSQL blocks passed the open user of its table.

Each side writes only if it lacks the other's row. Where the lock modes conflict in PostgreSQL, one
side must get 40001, in either commit order. Where they do not, both must commit.

--control runs only the compatible pairs.
"""
import argparse
import contextlib
import itertools

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
    DROP TABLE IF EXISTS scans, scans_next, labels, hubs, exports, closures;
    CREATE TABLE hubs (id int PRIMARY KEY, note text);
    CREATE TABLE scans (day int) PARTITION BY LIST (day);
    CREATE TABLE scans_current PARTITION OF scans FOR VALUES IN (2);
    CREATE INDEX scans_day ON scans (day);
    CREATE TABLE scans_next (day int);
    CREATE TABLE exports (id int);
    CREATE TABLE closures (id int)"""
BEGIN = "BEGIN ISOLATION LEVEL READ COMMITTED"
READ = "SELECT FROM hubs"
WRITE = "INSERT INTO hubs VALUES (1)"
COPY = "COPY hubs FROM STDIN"
ADD_COLUMN = "ALTER TABLE hubs ADD IF NOT EXISTS note text"
CREATE_INDEX = "CREATE INDEX IF NOT EXISTS scans_day ON scans (day)"
CONFLICTING_PAIRS = [
    (READ, ADD_COLUMN),
    (WRITE, ADD_COLUMN),
    (WRITE, f"{ADD_COLUMN}; INSERT INTO hubs VALUES (2)"),
    (READ, f"SAVEPOINT step; {ADD_COLUMN}; ROLLBACK TO step"),
    (READ, f"DO $$ BEGIN {ADD_COLUMN}; END $$"),
    (READ, "ALTER TABLE hubs DROP IF EXISTS missing"),
    (READ, "ALTER TABLE hubs DROP CONSTRAINT IF EXISTS missing"),
    (READ, "ALTER TABLE hubs ALTER note DROP NOT NULL"),
    (READ, "ALTER TABLE hubs ALTER note SET STORAGE EXTENDED"),
    (READ, "ALTER TABLE hubs OWNER TO CURRENT_USER"),
    (READ, "REINDEX TABLE hubs"),
    (WRITE, "ALTER TABLE hubs ENABLE TRIGGER USER"),
    ("INSERT INTO scans_current VALUES (2)", CREATE_INDEX),
    ("INSERT INTO scans VALUES (2)", "CREATE TABLE labels PARTITION OF scans DEFAULT"),
    ("INSERT INTO hubs SELECT 1 WHERE false", "CREATE TABLE labels (hub int REFERENCES hubs)"),
    (COPY, "TRUNCATE hubs"),
    ("CREATE TEMP TABLE spare (LIKE hubs)", "LOCK TABLE hubs"),
    ("LOCK hubs IN ACCESS SHARE MODE; LOCK scans IN ACCESS SHARE MODE", "TRUNCATE hubs"),
    # The later lock of the user would be a deadlock in PostgreSQL.
    (f"{WRITE}|{ADD_COLUMN}; SELECT FROM scans", ADD_COLUMN),
    (f"{WRITE}|{ADD_COLUMN}; SELECT FROM scans", f"{READ}; {ADD_COLUMN}"),
]
COMPATIBLE_PAIRS = [
    (WRITE, "ALTER TABLE hubs ALTER note SET STATISTICS 10"),
    (WRITE, "CREATE TABLE IF NOT EXISTS hubs (id int)"),
    (WRITE, "DROP TRIGGER IF EXISTS missing ON hubs"),
    (WRITE, CREATE_INDEX),
    ("INSERT INTO scans VALUES (2)", "ALTER TABLE scans ATTACH PARTITION scans_next DEFAULT"),
]


def has_write_skew(cluster: Cluster, use: str, migration: str, is_user_first: bool) -> bool:
    """The part of use after a '|' follows the statements of the migration."""
    first_use, _, later_use = use.partition("|")
    user, migrator = cluster.open_connection(0), cluster.open_connection(1)
    with contextlib.closing(user), contextlib.closing(migrator):
        migrator.execute(SCHEMA)
        try:
            user.execute(BEGIN)
            insert = "INSERT INTO exports SELECT 1 WHERE NOT EXISTS (SELECT FROM closures)"
            if first_use == COPY:
                with user.cursor().copy(COPY):
                    pass
                user.execute(insert)
            elif first_use.startswith("INSERT"):
                # The commit validates no read of the first write.
                user.execute(f"WITH first_write AS ({first_use}) {insert}")
            else:
                user.execute(f"{first_use}; {insert}")
            migrator.execute(f"{BEGIN}; {migration}")
            migrator.execute("INSERT INTO closures SELECT 1 WHERE NOT EXISTS (SELECT FROM exports)")
            if later_use:
                user.execute(later_use)
            for connection in (user, migrator) if is_user_first else (migrator, user):
                connection.execute("COMMIT")
        except psycopg.errors.SerializationFailure:
            return False
        return True


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2) as cluster:
        pairs = [] if options.control else CONFLICTING_PAIRS
        failures = [
            f"expected 40001: {pair}, is_user_first={is_user_first}"
            for pair, is_user_first in itertools.product(pairs, (False, True))
            if has_write_skew(cluster, *pair, is_user_first)
        ] + [
            f"expected two commits: {pair}"
            for pair in COMPATIBLE_PAIRS
            if not has_write_skew(cluster, *pair, is_user_first=False)
        ]
        if failures:
            raise BugFound("\n".join(failures))


run_reproduction(reproduce_bug)
