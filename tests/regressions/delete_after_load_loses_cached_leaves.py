"""With a small cache, the commit of a large DELETE did not keep its leaves cached.

The rows have just been loaded, so the separators of their overflow leaves are not posted. Each
repeated placement fetched those leaves again, one at a time. --control loads rows that split the
root, which posts their separators.

Depends on timing.
"""
import argparse
import re
import urllib.request

from harness import BugFound, Cluster, run_reproduction, start_cluster

ROUND_COUNT = 3
LOAD = """
INSERT INTO documents SELECT i, repeat(md5(i::text), 200000) FROM generate_series(%s::int, %s) i
"""
# Three values of 6.4 MB have about 3,500 leaves.
MIN_HELD_COUNT = 1500


def get_held_page_count(cluster: Cluster) -> int:
    address = cluster.get_nodes()["writer-1"]["metrics_address"]
    with urllib.request.urlopen(f"http://{address}/metrics", timeout=60) as response:
        match = re.search(r'event="cache.held_evicted_page"} (\d+)', response.read().decode())
    return int(match[1]) if match else 0


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", 1, "--cache-mb", 2) as cluster:
        connection = cluster.open_connection()
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
        if not options.control:
            connection.execute(LOAD, [0, 0])
        held_counts = []
        for _ in range(ROUND_COUNT):
            connection.execute(LOAD, [1, 3])
            with connection.transaction():
                connection.execute("DELETE FROM documents WHERE id > 0")
                earlier_count = get_held_page_count(cluster)
            held_counts.append(get_held_page_count(cluster) - earlier_count)
    if max(held_counts) < MIN_HELD_COUNT:
        raise BugFound(f"expected a commit to hold {MIN_HELD_COUNT} leaves, got {held_counts}")


run_reproduction(reproduce_bug)
