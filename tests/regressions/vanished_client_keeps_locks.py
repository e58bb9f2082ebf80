"""LIM8, LCK6: a client that vanishes during a statement keeps its locks for about 15 minutes.

The script runs in its own network namespace, in which `nft` drops the packets of one connection.
--control drops them while the connection is idle; the writer then closes it after 2 minutes.
"""
import argparse
import os
import socket
import subprocess
import sys
import time

from harness import BugFound, run_reproduction, start_cluster, wait_until

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 180))


def reproduce_bug(options: argparse.Namespace) -> None:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with start_cluster(options, "--writers", 1) as cluster:
        holder, contender = cluster.open_connection(), cluster.open_connection()
        holder.execute("SELECT pg_advisory_lock(1)")
        port = socket.socket(fileno=os.dup(holder.fileno())).getsockname()[1]
        if not options.control:
            holder.pgconn.send_query(b"SELECT pg_sleep(3)")
        time.sleep(1)
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""
            table inet fault {{ chain input {{
                type filter hook input priority 0; tcp sport {port} drop; tcp dport {port} drop
            }}; }}""")
        start_time = time.monotonic()
        if not wait_until(lambda: contender.execute("SELECT pg_try_advisory_lock(1)").fetchone()[0],
                          TIMEOUT_SECONDS):
            raise BugFound("expected the writer to close the vanished client's connection after "
                           f"about 120 s; it still holds its lock after {TIMEOUT_SECONDS} s")
        print(f"the lock was released after {time.monotonic() - start_time:.0f} s")


if __name__ == "__main__":
    if not os.environ.get("HAS_NAMESPACE"):
        os.environ["HAS_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv])
    run_reproduction(reproduce_bug)
