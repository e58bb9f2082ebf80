"""SCH8: nextval repeats the values of a transaction that has deferred a setval and rolls back.

The values come from a private counter, which the rollback discards. The old counter has not moved.
Expected, as in PostgreSQL and 0.4.0: no value is returned twice. The second case loses a forward
setval, as an importer uses to reserve ids. --control omits LOCK TABLE.
"""
import argparse

from harness import BugFound, run_reproduction, start_cluster

RESYNCHRONIZE = "SELECT setval('parcels_id_seq', max(id)) FROM parcels"
TAKE_VALUES = "SELECT nextval('parcels_id_seq') FROM generate_series(1, 20)"


def reproduce_bug(options: argparse.Namespace) -> None:
    failures = []
    with start_cluster(options, "--writers", 2, "--segments", 2) as cluster:
        operator, client = cluster.open_connection(0), cluster.open_connection(1)
        for reserves_block in (False, True):
            client.execute("DROP TABLE IF EXISTS parcels; CREATE TABLE parcels (id bigserial)")
            client.execute("INSERT INTO parcels SELECT FROM generate_series(1, 5)")
            operator.execute("BEGIN")
            if not options.control:
                operator.execute("LOCK TABLE parcels")
            operator.execute(RESYNCHRONIZE)
            if reserves_block:
                operator.execute("SELECT setval('parcels_id_seq', 1000)")
                taken_values = set(range(6, 1001))
            else:
                taken_values = {value for (value,) in operator.execute(TAKE_VALUES)}
            operator.execute("ROLLBACK")
            repeated = sorted(taken_values & {value for (value,) in client.execute(TAKE_VALUES)})
            if repeated:
                source = "setval(1000)" if reserves_block else "nextval"
                failures.append(f"{repeated[0]} to {repeated[-1]} after {source}")
    if failures:
        raise BugFound(f"expected new values, actual {' and '.join(failures)}")


run_reproduction(reproduce_bug)
