"""WAIT2, WAIT11, DUR11: waiters for a free row block each other until a failed link is repaired.

All sessions have quorate.on_conflict = wait. Zones a and c have lost their links to each other, and
both reach zone b, so every writer has direct links to four replicas and can commit. A session in
zone c and one in zone a update one row at about the same time. Neither gets the row, neither gets
40P01, and a session in zone b, which has all its links, then waits for that row too.

A delay only fixes the order in which the two claims arrive. Under load, that order occurs by itself
within seconds. Trigger: the partition. The control has only the delay.

Depends on timing.
"""
import argparse
import concurrent.futures
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster

TIMEOUT_SECONDS = 20
SETTINGS = f"-c quorate.on_conflict=wait -c statement_timeout={TIMEOUT_SECONDS}s"


def update_row(connection: psycopg.Connection) -> str:
    try:
        with connection.transaction():
            connection.execute("UPDATE hubs SET parcel_count = parcel_count + 1 WHERE id = 1")
        return "committed"
    except psycopg.Error as error:
        return str(error.sqlstate)


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 3) as cluster:
        nodes = cluster.get_nodes().values()
        writers = {node["zone"]: node for node in nodes if node["role"] == "writer"}
        storage = [
            node["name"] for node in nodes if node["role"] != "writer" and node["zone"] == "c"
        ]
        sessions = {
            zone: cluster.open_connection(cluster.dsns.index(writer["dsn"]), options=SETTINGS)
            for zone, writer in writers.items()
        }
        sessions["b"].execute("CREATE TABLE hubs (id int PRIMARY KEY, parcel_count int)")
        sessions["b"].execute("INSERT INTO hubs VALUES (1, 0)")
        if not options.control:
            cluster.run_cli("cluster", "fault", "partition", "zone-a", "--peers", "zone-c")
        time.sleep(2)
        cluster.run_cli(
            "cluster",
            "fault",
            "delay",
            writers["c"]["name"],
            "--peers",
            ",".join(storage),
            "--ms",
            150,
        )
        for zone, session in sessions.items():
            if (outcome := update_row(session)) != "committed":
                raise RuntimeError(f"the writer in zone {zone} got {outcome} without a rival")
        for _ in range(3):
            time.sleep(1)
            with concurrent.futures.ThreadPoolExecutor() as pool:
                results = {}
                for zone, interval_seconds in (("c", 0.05), ("a", 1), ("b", 0)):
                    results[zone] = pool.submit(update_row, sessions[zone])
                    time.sleep(interval_seconds)
                start_time = time.monotonic()
                _, blocked = concurrent.futures.wait(results.values(), TIMEOUT_SECONDS / 2)
                if blocked:
                    zones = [zone for zone, result in results.items() if result in blocked]
                    raise BugFound(
                        f"expected three commits, actual no answer in zones {zones} "
                        f"after {time.monotonic() - start_time:.0f} s"
                    )


run_reproduction(reproduce_bug)
