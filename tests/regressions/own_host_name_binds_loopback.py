"""OPS10: with Debian's default /etc/hosts, a writer listens on 127.0.1.1 only, yet reports ready.

The script runs in its own network and mount namespaces, with a private /etc/hosts. The writer's
machine resolves its own name `wa1` to 127.0.1.1, and clients resolve it to 10.0.0.1.
--control gives the writer's machine the entry `10.0.0.1 wa1` too.
"""
import argparse
import os
import subprocess
import sys
import tomllib
from http.client import HTTPConnection

import psycopg
from harness import BugFound, run_reproduction, wait_until


def is_ready(metrics_address: str) -> bool:
    try:
        connection = HTTPConnection(metrics_address, timeout=5)
        connection.request("GET", "/ready")
        return connection.getresponse().status == 200
    except OSError:
        return False


def reproduce_bug(options: argparse.Namespace) -> None:
    directory = options.scratch_directory
    hosts_file, cluster_file = directory / "hosts", directory / "cluster.toml"
    hosts_file.write_text(f"{'10.0.0.1' if options.control else '127.0.1.1'} wa1\n")
    for command in (["ip", "link", "set", "lo", "up"],
                    ["ip", "address", "add", "10.0.0.1/32", "dev", "lo"],
                    ["mount", "--bind", hosts_file, "/etc/hosts"],
                    [options.quorate, "cluster", "init", "--output-dir", directory, "--writers",
                     "wa1", "--storage-nodes", ",".join(f"127.0.0.{n}" for n in range(2, 8)),
                     "--base-port", str(options.base_port)]):
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    config = tomllib.loads(cluster_file.read_text())
    log_path = directory / "nodes.log"
    processes = []
    try:
        for role in ("storage", "writer"):
            for node in config[role]:
                arguments = ["--data-dir", directory / node["name"]] if role == "storage" else []
                if arguments:
                    subprocess.run([options.quorate, "create-volume", *arguments], check=True)
                processes.append(subprocess.Popen(
                    [options.quorate, role, "--cluster-file", cluster_file, "--name", node["name"],
                     *arguments], stderr=log_path.open("a")))
        writer = config["writer"][0]
        wait_until(lambda: processes[-1].poll() or is_ready(writer["metrics_address"]), 30)
        if not is_ready(writer["metrics_address"]):
            if processes[-1].poll() and "wa1 resolves to 127.0.1.1" in log_path.read_text():
                return
            raise RuntimeError("writer-1 is not ready after 30 s")
        hosts_file.write_text("10.0.0.1 wa1\n")
        try:
            psycopg.connect(host="wa1", port=writer["sql_address"].split(":")[1], user="quorate",
                            password=config["sql_password"], sslmode="verify-full",
                            sslrootcert=directory / "tls" / "ca.crt").close()
        except psycopg.OperationalError as error:
            raise BugFound(f"expected a connection to the ready writer, got: {error}") from error
    finally:
        for process in processes:
            process.kill()
            process.wait()


if __name__ == "__main__":
    if not os.environ.get("HAS_NAMESPACE"):
        os.environ["HAS_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", "--mount", sys.executable,
                              *sys.argv])
    run_reproduction(reproduce_bug)
