"""An application's transaction took the table freeze of a lost migration, and blocked writes.

A table swap gets 40001, and its client disconnects for good. It began with the same set_config
query as every transaction of the application, and as the same role. The next such transaction,
which never uses the table, froze it: an open insert got 40001, and a new one waited for twice the
migration's time.

--control starts the application's transaction with another text.
"""
import argparse
import time

import psycopg
from harness import BugFound, TriggerMissed, run_reproduction, start_cluster

PREAMBLE = "SELECT set_config('app.tenant', %s, true)"
MIGRATION_SECONDS = 3
MAX_INSERT_SECONDS = 1


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1) as cluster:
        inserter, application, depot = (cluster.open_connection() for _ in range(3))
        inserter.execute("CREATE TABLE parcels (id int); CREATE TABLE notes (id int)")
        with cluster.open_connection() as migrator:
            migrator.execute("BEGIN")
            migrator.execute(PREAMBLE, ["admin"])
            migrator.execute("CREATE TABLE spare AS SELECT id FROM parcels")
            migrator.execute("DROP TABLE parcels; ALTER TABLE spare RENAME TO parcels")
            time.sleep(MIGRATION_SECONDS)
            inserter.execute("INSERT INTO parcels VALUES (1)")
            try:
                migrator.execute("COMMIT")
                raise TriggerMissed("the migration has committed")
            except psycopg.errors.SerializationFailure:
                pass
        time.sleep(3)

        failures = []
        depot.execute("BEGIN; INSERT INTO parcels VALUES (2)")
        application.execute("BEGIN")
        application.execute(PREAMBLE + (" AS tenant" if options.control else ""), ["north"])
        application.execute("INSERT INTO notes VALUES (1)")
        try:
            depot.execute("COMMIT")
        except psycopg.errors.SerializationFailure as error:
            failures.append(f"expected the open insert to commit, got {error.diag.message_primary}")
        start_time = time.monotonic()
        inserter.execute("INSERT INTO parcels VALUES (3)")
        if (duration := time.monotonic() - start_time) > MAX_INSERT_SECONDS:
            failures.append(f"expected an insert within {MAX_INSERT_SECONDS} s, "
                            f"got {duration:.1f} s")
        application.execute("COMMIT")
    if failures:
        raise BugFound("; ".join(failures))


run_reproduction(reproduce_bug)
