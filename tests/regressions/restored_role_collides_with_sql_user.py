"""BAK3, SEC8: a restored role that has the name of the target's `sql_user` is mixed up with the
superuser.

The source has `sql_user = "admin"` and a read-only role `quorate`. `restore --data-dir` always
creates the superuser `quorate`. The page restore exits with 0, but the role can neither log in nor
be dropped, and pg_roles has two rows of that name. The logical restore skips CREATE ROLE, and then
stores the role's settings for the superuser. A fix may refuse the restore. --control gives the role
another name.
"""
import argparse
import re

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    role = "reporting" if options.control else "quorate"
    repository, backup_file = (
        options.scratch_directory / "repository",
        options.scratch_directory / "backup",
    )
    with start_cluster(options, "--writers", 1, "--writer-threads", 1) as source:
        source.run_cli("cluster", "stop")
        cluster_file = source.data_directory / "cluster.toml"
        cluster_file.write_text(
            re.sub(r"(?m)^sql_user = .*", 'sql_user = "admin"', cluster_file.read_text())
        )
        source.start_nodes()
        source.open_connection().execute(
            f"CREATE USER {role} PASSWORD 'example';"
            f"ALTER ROLE {role} SET default_transaction_read_only = on"
        )
        source.run_cli("backup", "--repository", repository)
        source.run_cli("backup", "--output", backup_file)

    failures = []
    for option, path in (("--repository", repository), ("--input", backup_file)):
        target = Cluster(
            options.quorate, options.scratch_directory / f"target{option}", options.base_port + 100
        )
        try:
            restore = target.run_cli(
                "restore",
                option,
                path,
                "--base-port",
                target.base_port,
                "--writers",
                1,
                check=False,
            )
            if (
                not (target.data_directory / "cluster.toml").exists()
                or target.get_nodes()["writer-1"]["state"] != "up"
            ):
                continue
            target.load_dsns()
            connection = target.open_connection()
            role_count, read_only = connection.execute(
                "SELECT count(*), current_setting('default_transaction_read_only') "
                "FROM pg_roles WHERE rolname = current_user"
            ).fetchone()
            try:
                target.open_connection(user=role, password="example").close()
                can_log_in = True
            except psycopg.OperationalError:
                can_log_in = False
            if (role_count, read_only) != (1, "off") or (
                restore.returncode == 0 and not can_log_in
            ):
                failures.append(
                    f"restore {option} exits with {restore.returncode}: {role_count=},"
                    f" {read_only=}, {can_log_in=}"
                )
        finally:
            target.kill_nodes()
    if failures:
        raise BugFound(
            "expected a refusal, or one unchanged superuser and a role that can log in; "
            + "; ".join(failures)
        )


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
