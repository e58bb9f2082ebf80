"""WAIT5: SKIP LOCKED and NOWAIT wait for the holder of a row, without limit.

All sessions have quorate.on_conflict = wait. An idle transaction holds job 1. As in PostgreSQL,
SKIP LOCKED must return job 2 at once, and NOWAIT must fail with 55P03.

Triggers:
- The claim runs in a REPEATABLE READ or SERIALIZABLE block. The control uses READ COMMITTED.
- The holder has inserted a child whose foreign key refers to a unique key other than the primary
  key. The control refers to the primary key.
- The same message has checked a foreign key to job 1 before. The control sends that insert ahead.
- The holder has deleted job 1, and the claim is a DELETE, which also needs the job's unique code.
  In the control, the holder has only updated it.
"""
import argparse

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, code text UNIQUE, state int);
INSERT INTO jobs VALUES (1, 'a', 0), (2, 'b', 0);
CREATE TABLE notes (id serial PRIMARY KEY, job_id int REFERENCES jobs,
                    job_code text REFERENCES jobs (code))
"""
UPDATE = "UPDATE jobs SET state = 1 WHERE id = 1"
INSERT_NOTE = "INSERT INTO notes (job_id) VALUES (1)"
EXPECTED_RESULTS = {"SKIP LOCKED": 2, "NOWAIT": "55P03"}


def claim_job(cluster: Cluster, holder_statement: str, messages: list[str]) -> int | str:
    """Returns the id that the last statement selects, or a SQLSTATE."""
    holder, worker = (
        cluster.open_connection(index, options="-c quorate.on_conflict=wait") for index in (0, 1)
    )
    with holder, worker:
        holder.execute("DELETE FROM notes")
        holder.execute("BEGIN")
        holder.execute(holder_statement)
        worker.execute("SET statement_timeout = '2s'")
        try:
            for message in messages:
                cursor = worker.execute(message)
            while cursor.nextset():
                pass
            return cursor.fetchone()[0]
        except psycopg.Error as error:
            return error.sqlstate
        finally:
            worker.execute("ROLLBACK")
            holder.execute("ROLLBACK")


def list_cases(claim: str, is_control: bool) -> dict[str, tuple[str, list[str]]]:
    cases = {
        level: (
            UPDATE,
            [f"BEGIN ISOLATION LEVEL {'READ COMMITTED' if is_control else level}", claim],
        )
        for level in ("REPEATABLE READ", "SERIALIZABLE")
    }
    cases["secondary key"] = (
        INSERT_NOTE if is_control else "INSERT INTO notes (job_code) VALUES ('a')",
        ["BEGIN", claim],
    )
    cases["earlier check"] = (
        UPDATE,
        ["BEGIN", INSERT_NOTE, claim] if is_control else [f"{INSERT_NOTE}; {claim}"],
    )
    cases["deleted job"] = (
        UPDATE if is_control else "DELETE FROM jobs WHERE id = 1",
        ["BEGIN", f"DELETE FROM jobs WHERE id = ({claim}) RETURNING id"],
    )
    return cases


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = {}
    with start_cluster(options, "--writers", 2) as cluster:
        with cluster.open_connection() as connection:
            connection.execute(SCHEMA)
        for clause, expected_result in EXPECTED_RESULTS.items():
            claim = f"SELECT id FROM jobs ORDER BY id LIMIT 1 FOR UPDATE {clause}"
            for name, case in list_cases(claim, options.control).items():
                if (result := claim_job(cluster, *case)) != expected_result:
                    failures[f"{clause}, {name}"] = result
    if failures:
        raise BugFound(
            f"expected {EXPECTED_RESULTS}, actual {failures} (57014 is the statement_timeout)"
        )


run_reproduction(reproduce_bug)
