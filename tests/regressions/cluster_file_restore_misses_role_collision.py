"""A page restore with --cluster-file accepts a role that has the name of the target's `sql_user`.

It exits with 0, and pg_roles has two rows of that name. --control gives the role another name.
"""
import argparse
import contextlib
import re
import subprocess

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until


def can_connect(cluster: Cluster) -> bool:
    with contextlib.suppress(psycopg.OperationalError), cluster.open_connection():
        return True
    return False


def reproduce_bug(options: argparse.Namespace) -> None:
    role = "reporting" if options.control else "quorate"
    repository = options.scratch_directory / "repository"
    with start_cluster(options, "--writers", 1, name="source") as source:
        source.run_cli("cluster", "stop")
        path = source.data_directory / "cluster.toml"
        path.write_text(re.sub(r"(?m)^sql_user = .*", 'sql_user = "admin"', path.read_text()))
        source.start_nodes()
        source.open_connection().execute(f"CREATE USER {role}")
        source.run_cli("backup", "--repository", repository)

    with contextlib.ExitStack() as stack:
        target = stack.enter_context(start_cluster(options, "--writers", 1, port_offset=100))
        nodes = target.get_nodes()
        target.run_cli("cluster", "stop")
        location = ["--cluster-file", target.data_directory / "cluster.toml"]
        for name, node in nodes.items():
            directory = ["--data-dir", options.scratch_directory / name]
            if node["role"] == "storage":
                command = [options.quorate, "create-volume", "--for-restore", *directory]
                subprocess.run(command, check=True)
            command = [options.quorate, node["role"], "--name", name, *location, *directory]
            process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
            stack.callback(process.kill)
        command = [options.quorate, "restore", *location, "--repository", repository]
        result = subprocess.run(command, stderr=subprocess.PIPE, text=True)
        if result.returncode:
            if "sql_user" in result.stderr:
                return
            raise RuntimeError(f"the restore failed: {result.stderr}")
        wait_until(lambda: can_connect(target), 60)
        query = "SELECT count(*) FROM pg_roles WHERE rolname = %s"
        (role_count,) = target.open_connection().execute(query, [role]).fetchone()
        if role_count != 1:
            raise BugFound(f"expected a refusal or 1 role named {role}, actual {role_count} roles")


run_reproduction(reproduce_bug)
