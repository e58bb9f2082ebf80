"""P1, SCH4, DUR14: a resumed writer drops a constraint that another writer has validated.

Trigger: writer 1 is paused during the online scan of ALTER TABLE ... ADD CHECK or ADD FOREIGN KEY.
Its client disconnects, and completes the constraint with VALIDATE CONSTRAINT on writer 2, as
docs/schema.md instructs. Writer 1 resumes, cancels the statement, and drops the valid constraint.

The control kills writer 1 instead of resuming it.
"""
import os
import signal
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster, wait_until

DEFINITIONS = {
    "weight_is_positive": "CHECK (weight > 0 AND length(md5(repeat(label, 300))) = 32)",
    "depot_exists": "FOREIGN KEY (depot_id) REFERENCES depots",
}
VIOLATING_ROWS = {"weight_is_positive": "(-1, -5, 1, 'x')", "depot_exists": "(-2, 5, -7, 'x')"}


def get_validation_state(connection, name):
    query = "SELECT convalidated FROM pg_constraint WHERE conname = %s"
    return connection.execute(query, [name]).fetchall()


def run_case(cluster, name, is_control):
    second = cluster.open_connection(1)
    process_id = cluster.get_nodes()["writer-1"]["pid"]
    first = cluster.open_connection(0)
    first.execute("SET statement_timeout = '3s'")
    first.pgconn.send_query(
        f"ALTER TABLE parcels ADD CONSTRAINT {name} {DEFINITIONS[name]}".encode())
    deadline = time.monotonic() + 10
    while not get_validation_state(second, name) and time.monotonic() < deadline:
        pass
    time.sleep(0.03)
    os.kill(process_id, signal.SIGSTOP)
    time.sleep(3)
    first.close()
    if get_validation_state(second, name) != [(False,)]:
        raise RuntimeError(f"the pause missed the validation of {name}")
    second.execute(f"ALTER TABLE parcels VALIDATE CONSTRAINT {name}")
    assert get_validation_state(second, name) == [(True,)]
    os.kill(process_id, signal.SIGKILL if is_control else signal.SIGCONT)
    wait_until(lambda: not get_validation_state(second, name), 8)
    state = get_validation_state(second, name)
    try:
        second.execute(f"INSERT INTO parcels VALUES {VIOLATING_ROWS[name]}")
    except psycopg.IntegrityError:
        return None
    finally:
        cluster.start_nodes()
    return f"{name}: pg_constraint has {state}, and the row {VIOLATING_ROWS[name]} committed"


def reproduce_bug(options):
    with start_cluster(options, "--writers", 2) as cluster:
        cluster.open_connection(1).execute(
            """CREATE TABLE depots (id int PRIMARY KEY);
            CREATE TABLE parcels (id int PRIMARY KEY, weight int, depot_id int, label text);
            INSERT INTO depots SELECT generate_series(0, 99999);
            INSERT INTO parcels SELECT n, 1, n::bigint * 7919 % 100000, 'label ' || n
            FROM generate_series(1, 450000) n"""
        )
        failures = [run_case(cluster, name, options.control) for name in DEFINITIONS]
        if any(failures):
            raise BugFound(
                "expected the constraint to stay after the acknowledged VALIDATE CONSTRAINT;"
                " actual: "
                + "; ".join(filter(None, failures))
            )


run_reproduction(reproduce_bug)
