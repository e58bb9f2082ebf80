"""WAIT2, DUR11, OPS30: one slow writer and a rolling restart stop the waiting sessions of all
writers.

The storage nodes' messages to writer-1 take 1.2 s, so it serves nothing. Three storage nodes
restart, one at a time, and each is `up` before the next stops. A session with quorate.on_conflict =
wait on the healthy writer-2 then updates a row that nobody holds. It must commit, as other sessions
do.

Trigger: the delay. In the control, those messages are dropped instead.
"""
import argparse
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster, wait_until
from support.node_control import kill_named_nodes, start_named_nodes

TIMEOUT_SECONDS = 15
UPDATE = "UPDATE hubs SET parcel_count = parcel_count + 1 WHERE id = 1"


def reproduce_bug(options: argparse.Namespace) -> None:
    settings = f"-c quorate.on_conflict=wait -c statement_timeout={TIMEOUT_SECONDS}s"
    fault = ["partition", "--one-way"] if options.control else ["delay", "--ms", 1200]
    with start_cluster(options, "--writers", 2) as cluster:
        optimistic, waiting = cluster.open_connection(1), cluster.open_connection(
            1, options=settings
        )
        optimistic.execute("CREATE TABLE hubs (id int PRIMARY KEY, parcel_count int)")
        optimistic.execute("INSERT INTO hubs VALUES (1, 0)")
        waiting.execute(UPDATE)
        cluster.run_cli("cluster", "fault", *fault, "storage", "--peers", "writer-1")
        time.sleep(2)
        for name in ("storage-1", "storage-2", "storage-3"):
            kill_named_nodes(cluster, name)
            start_named_nodes(cluster, name)
            if not wait_until(lambda: cluster.get_nodes()[name]["state"] == "up", 15):
                raise RuntimeError(f"{name} did not recover")
        optimistic.execute(UPDATE)
        try:
            waiting.execute(UPDATE)
        except psycopg.errors.QueryCanceled:
            raise BugFound(f"expected a commit, actual no answer for {TIMEOUT_SECONDS} s") from None


run_reproduction(reproduce_bug)
