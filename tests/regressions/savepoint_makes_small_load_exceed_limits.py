"""LIM1, LIM24: a savepoint made a load fail with 54000, far below the limits.

Trigger 1: 700,000 rows with random keys, about 3,900 pages, are inserted under one savepoint. An
EXCEPTION clause, and each statement of a block with quorate.on_conflict = wait, also have one. Each
further write of a spilled page counted as another page towards the limit of 262,144.

Trigger 2: a transaction updates 30,000 pages under a savepoint, releases it, and then loads 120 MB
with random keys into an empty table. The new pages were not spilled, and COMMIT counted them as
redo on existing pages.

Trigger 3: a transaction loads 120 MB into a new table, updates it under a savepoint, releases that
and commits. The pages that the savepoint retained counted in the same way.

The control runs the same statements without these savepoints.
"""
import psycopg
from harness import BugFound, run_reproduction, start_cluster


def make_insert(table):
    return f"INSERT INTO {table} SELECT md5(n::text)::uuid, n FROM generate_series(1, 700000) n"


def list_cases(has_savepoints):
    savepoint, release = ("SAVEPOINT s", "RELEASE s") if has_savepoints else ("SELECT", "SELECT")
    handler = "EXCEPTION WHEN unique_violation THEN NULL;" if has_savepoints else ""
    on_conflict = "wait" if has_savepoints else "error"
    return {
        "one savepoint": ["BEGIN", savepoint, make_insert("scans_1"), release, "COMMIT"],
        "exception block": [f"DO $$ BEGIN {make_insert('scans_2')}; {handler} END $$"],
        "waiting block": [
            f"SET quorate.on_conflict = {on_conflict}",
            "BEGIN",
            make_insert("scans_3"),
            "COMMIT",
        ],
        "released savepoint": [
            "BEGIN",
            savepoint,
            "UPDATE parcels SET status = 1",
            release,
            (
                "INSERT INTO labels SELECT md5(n::text), repeat('x', 2000) FROM generate_series(1,"
                " 60000) n"
            ),
            "COMMIT",
        ],
        "update of new pages": [
            "BEGIN",
            (
                "CREATE TABLE staging AS SELECT n, repeat('x', 2000) AS note FROM"
                " generate_series(1, 60000) n"
            ),
            savepoint,
            "UPDATE staging SET note = repeat('y', 2000)",
            release,
            "COMMIT",
        ],
    }


def reproduce_bug(options):
    with start_cluster(options, "--writers", 1) as cluster:
        cluster.open_connection(0).execute(
            """CREATE TABLE scans_1 (id uuid PRIMARY KEY, n int);
            CREATE TABLE scans_2 (id uuid PRIMARY KEY, n int);
            CREATE TABLE scans_3 (id uuid PRIMARY KEY, n int);
            CREATE TABLE labels (id text PRIMARY KEY, content text);
            CREATE TABLE parcels (id int PRIMARY KEY, status int, note text);
            INSERT INTO parcels SELECT n, 0, repeat('x', 2500) FROM generate_series(1, 90000) n"""
        )
        failures = []
        for name, statements in list_cases(has_savepoints=not options.control).items():
            with cluster.open_connection(0) as connection:
                try:
                    for sql in statements:
                        connection.execute(sql)
                except psycopg.errors.ProgramLimitExceeded as error:
                    failures.append(f"{name}: {error.sqlstate} {error}")
        if failures:
            raise BugFound(f"expected five commits; actual: {'; '.join(failures)}")


run_reproduction(reproduce_bug)
