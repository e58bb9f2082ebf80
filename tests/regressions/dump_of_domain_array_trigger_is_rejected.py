"""CLI11: PostgreSQL rejected the dump of comparisons of an array of a domain.

They are a trigger's WHEN, the CHECK of a domain, and operands that are no plain columns.

Needs the server of PostgreSQL 15. --control uses arrays of text.
"""
import argparse
import contextlib
import os
import shutil
import subprocess
from collections.abc import Iterator

from harness import PORT_RANGE_SIZE, BugFound, run_reproduction, start_cluster

BINARY_DIRECTORY = "/usr/lib/postgresql/15/bin"
SCHEMA = """
    CREATE DOMAIN tag AS text;
    CREATE DOMAIN tag_list AS {element}[] CHECK (VALUE <> '{{}}');
    CREATE TABLE routes (tags {element}[], banned {element}[], CHECK (tags || '{{a}}' <> banned));
    CREATE TYPE pallet AS (tags {element}[]);
    CREATE FUNCTION list_tags() RETURNS {element}[] LANGUAGE sql AS 'SELECT NULL::{element}[]';
    CREATE TABLE loads (
        tags {element}[], banned {element}[], pallet pallet, tag {element},
        is_empty boolean GENERATED ALWAYS AS (tags || banned = '{{}}') STORED,
        CHECK (array_append(tags, 'a') <> banned), CHECK (coalesce(tags, '{{}}') <> banned),
        CHECK (tags[1:2] NOT IN ('{{a}}', '{{b}}')), CHECK ((pallet).tags <> '{{}}'),
        CHECK (ARRAY[tag] <> '{{a}}'), CHECK (list_tags() <> '{{}}'), CHECK (tags <> list_tags()),
        CHECK (tags || '{{a}}' IS DISTINCT FROM '{{b}}'::{element}[]), CHECK ('a' <> ALL (tags)),
        CHECK (CASE WHEN tag = 'a' THEN tags ELSE '{{b}}' END <> banned));
    CREATE INDEX ON loads (tag) WHERE tags || banned @> '{{a}}';
    CREATE TABLE parcels (tags {element}[]);
    CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
    CREATE TRIGGER skipping BEFORE INSERT ON parcels
        FOR EACH ROW WHEN (NEW.tags = '{{}}') EXECUTE FUNCTION skip_row()"""


def run_server_program(name: str, *arguments: str) -> None:
    subprocess.run(
        [f"{BINARY_DIRECTORY}/{name}", *arguments], check=True, cwd="/", timeout=60,
        stdout=subprocess.DEVNULL, user="postgres" if os.geteuid() == 0 else None)


@contextlib.contextmanager
def start_postgres(options: argparse.Namespace) -> Iterator[str]:
    directory = options.scratch_directory / "postgres"
    directory.mkdir()
    if os.geteuid() == 0:
        shutil.chown(directory, "postgres")
    port = options.base_port + PORT_RANGE_SIZE + 1
    run_server_program("initdb", "-D", directory, "-A", "trust", "-U", "postgres", "-N")
    run_server_program(
        "pg_ctl", "-D", directory, "-l", directory / "log", "-w", "-o",
        f"-p {port} -k {directory} -c listen_addresses=127.0.0.1", "start")
    try:
        yield f"host=127.0.0.1 port={port} user=postgres dbname=postgres"
    finally:
        run_server_program("pg_ctl", "-D", directory, "-m", "immediate", "stop")


def reproduce_bug(options: argparse.Namespace) -> None:
    element = "text" if options.control else "tag"
    dump_path = options.scratch_directory / "parcels.dump"
    with start_cluster(options, "--writers", 1) as cluster, start_postgres(options) as dsn:
        cluster.open_connection().execute(SCHEMA.format(element=element))
        subprocess.run(
            [f"{BINARY_DIRECTORY}/pg_dump", "-Fc", "-f", dump_path, cluster.dsns[0]],
            check=True, timeout=60)
        result = subprocess.run(
            [f"{BINARY_DIRECTORY}/pg_restore", "--no-owner", "-d", dsn, dump_path],
            capture_output=True, text=True, timeout=60)
    if result.returncode:
        errors = [line for line in result.stderr.splitlines() if "ERROR" in line]
        raise BugFound(f"expected exit code 0, got {result.returncode}: {errors}")


run_reproduction(reproduce_bug)
