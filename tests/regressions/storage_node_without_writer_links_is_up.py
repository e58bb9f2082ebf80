"""A storage node that no writer reaches is `up`, although it is in no vote quorum.

storage-1 loses its links to all writers. If every node is `up` 8 s later, the script stops
another zone, as an operator would for maintenance.

Expected: storage-1 is not `up`, or commits continue. --control cuts no link.
"""
import argparse
import signal
import time

import psycopg
from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 2, "--writer-threads", 1) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE parcels (id int)")
        if not options.control:
            cluster.run_cli("cluster", "fault", "partition", "storage-1", "--peers", "writers")
        time.sleep(8)
        if any(node["state"] != "up" or node["detail"] for node in cluster.get_nodes().values()):
            return
        cluster.signal_nodes(signal.SIGTERM, "storage-3", "storage-6")
        time.sleep(6)
        try:
            connection.execute("INSERT INTO parcels VALUES (1)")
        except psycopg.Error as error:
            raise BugFound(f"expected a commit with four nodes up, got {error.sqlstate}; storage-1 "
                           f"is {cluster.get_nodes()['storage-1']['state']}") from error


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
