"""The documented migration of a small database fails at its first table, and loads no row.

docs/migrating.md: step 1 (`pg_dumpall --roles-only | psql`, whose errors are called harmless), then
`pg_dump | psql -v ON_ERROR_STOP=1`. Step 1 rejects the ALTER ROLE of PostgreSQL's superuser, so
that role is no superuser, and the OWNER TO in the dump fails with 0A000.

The statements are those that pg_dumpall and pg_dump 15 print for a table owned by postgres. OWNER
TO is omitted if the documented command has --no-owner; $MIGRATING_DOCUMENT (docs/migrating.md) is
read for that. --control always omits it.
"""
import argparse
import contextlib
import os
import re
from pathlib import Path

import psycopg

from harness import BugFound, run_reproduction, start_cluster

ROLE_STATEMENTS = [
    "CREATE ROLE postgres",
    "ALTER ROLE postgres WITH SUPERUSER INHERIT CREATEROLE CREATEDB LOGIN REPLICATION BYPASSRLS",
]
DUMP_STATEMENTS = [
    "SELECT pg_catalog.set_config('search_path', '', false)",
    "CREATE TABLE public.charges (id integer NOT NULL, cents integer)",
    "ALTER TABLE public.charges OWNER TO postgres",
    "ALTER TABLE ONLY public.charges ADD CONSTRAINT charges_pkey PRIMARY KEY (id)",
]


def is_no_owner_documented() -> bool:
    document = Path(os.environ.get("MIGRATING_DOCUMENT", "docs/migrating.md"))
    if not document.exists():
        print(f"{document} does not exist; assuming pg_dump without --no-owner")
        return False
    commands = re.findall(r'pg_dump [^|\n]*"\$POSTGRES"[^|\n]*\|\s*psql', document.read_text())
    return all(re.search(r" (--no-owner|-O) ", command) for command in commands)


def reproduce_bug(options: argparse.Namespace) -> None:
    omits_owner = options.control or is_no_owner_documented()
    with start_cluster(options, "--writers", 1) as cluster, cluster.open_connection() as connection:
        for statement in ROLE_STATEMENTS:
            with contextlib.suppress(psycopg.errors.FeatureNotSupported):
                connection.execute(statement)
        for statement in DUMP_STATEMENTS:
            if omits_owner and "OWNER TO" in statement:
                continue
            try:
                connection.execute(statement)
            except psycopg.errors.FeatureNotSupported as error:
                raise BugFound(
                    f"{statement}: expected success, actual 0A000 {error.diag.message_primary}"
                ) from error


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
