"""Archives and backs up under load and faults, and compares restores with the clients' record.

Each transfer takes an id from a sequence on one writer. On another, it moves one unit between two
accounts and inserts a receipt. --control injects no fault.
"""
import argparse
import collections
import contextlib
import dataclasses
import datetime
import math
import random
import re
import signal
import subprocess
import threading
import time

import psycopg
from harness import BugFound, Cluster, run_reproduction, start_cluster, wait_until
from support.repository import restore_cluster

WRITER_COUNT = 3
ACCOUNT_COUNT = 2000
TIMEOUT_SECONDS = 120


@dataclasses.dataclass
class Transfer:
    payer: int
    payee: int
    send_time: float
    # Stays infinite if the transaction failed or its outcome is unknown.
    acknowledgement_time: float = math.inf
    has_failed: bool = False


class Scenario:
    def __init__(self, options: argparse.Namespace, cluster: Cluster) -> None:
        self.options, self.cluster = options, cluster
        self.repository = options.scratch_directory / "repository"
        self.transfers: dict[int, Transfer] = {}
        self.acknowledged_ids: list[int] = []
        self.restore_times: list[float] = []
        self.stop_event = threading.Event()
        self.processes: list[subprocess.Popen[str]] = []

    def run_client(self, writer_index: int) -> None:
        while not self.stop_event.wait(0.1):
            with (
                contextlib.suppress(psycopg.Error),
                self.cluster.open_connection(writer_index) as connection,
                self.cluster.open_connection((writer_index + 1) % WRITER_COUNT) as id_connection,
            ):
                while not self.stop_event.wait(0.005):
                    receipt_id = id_connection.execute("SELECT nextval('ids')").fetchone()[0]
                    self.run_transfer(connection, receipt_id)

    def run_transfer(self, connection: psycopg.Connection, receipt_id: int) -> None:
        payer, payee = random.sample(range(ACCOUNT_COUNT), 2)
        transfer = self.transfers[receipt_id] = Transfer(payer, payee, time.time())
        try:
            connection.execute(
                f"UPDATE accounts SET balance = balance - 1 WHERE id = {payer};"
                f"UPDATE accounts SET balance = balance + 1 WHERE id = {payee};"
                f"INSERT INTO receipts VALUES ({receipt_id})"
            )
        except psycopg.errors.SerializationFailure:
            transfer.has_failed = True
            return
        transfer.acknowledgement_time = time.time()
        self.acknowledged_ids.append(receipt_id)

    def start_command(self, *arguments: str) -> subprocess.Popen[str]:
        location = ["--data-dir", self.cluster.data_directory, "--repository", self.repository]
        stderr = subprocess.PIPE if arguments[0] == "backup" else None
        command = [self.options.quorate, *arguments, *location]
        self.processes.append(subprocess.Popen(command, stderr=stderr, text=True))
        return self.processes[-1]

    def finish_backup(self, backup: subprocess.Popen[str]) -> None:
        output = backup.communicate(timeout=2 * TIMEOUT_SECONDS)[1]
        if backup.returncode:
            raise BugFound(f"expected the backup to succeed, got: {output}")
        printed_time = re.search(r"restores to (\S+)", output)[1]
        self.restore_times.append(datetime.datetime.fromisoformat(printed_time).timestamp())

    def wait_for_commits(self) -> None:
        expected_count = len(self.acknowledged_ids) + 200
        if not wait_until(lambda: len(self.acknowledged_ids) >= expected_count, TIMEOUT_SECONDS):
            raise BugFound(f"expected 200 commits within {TIMEOUT_SECONDS} s")

    def signal_nodes(self, signal_number: int, *names: str) -> None:
        if not self.options.control:
            self.cluster.signal_nodes(signal_number, *names)
        self.wait_for_commits()

    def run_faults(self) -> None:
        archiver = self.start_command("archive")
        wait_until((self.repository / "state").exists, TIMEOUT_SECONDS)
        backup = self.start_command("backup", "--node-mb-per-s=1")
        self.signal_nodes(signal.SIGKILL, "storage-2", "writer-3")
        self.finish_backup(backup)

        self.cluster.start_nodes()
        self.signal_nodes(signal.SIGSTOP, "storage-4")
        self.restore_times.append(time.time())
        archiver.kill()
        self.signal_nodes(signal.SIGCONT, "storage-4")
        self.restore_times.append(time.time())
        (self.repository / "state").unlink()
        archiver = self.start_command("archive")

        backup = self.start_command("backup", "--node-mb-per-s=1")
        if not self.options.control:
            self.cluster.run_cli("cluster", "fault", "partition", "zone-c")
        self.wait_for_commits()
        self.restore_times.append(time.time())
        if not self.options.control:
            self.cluster.kill_nodes()
            self.cluster.start_nodes()
        self.finish_backup(backup)

        self.wait_for_commits()
        archiver.terminate()
        if exit_code := archiver.wait(TIMEOUT_SECONDS):
            raise BugFound(f"expected the archiver to exit with 0, got {exit_code}")

    def check_restore(self, restore_time: float | None) -> None:
        arguments = ["--repository", self.repository]
        if restore_time:
            arguments += ["--to-time", datetime.datetime.fromtimestamp(restore_time, datetime.UTC)]
        with restore_cluster(self.options, *arguments) as (target, result):
            with target.open_connection() as connection:
                receipt_ids = {row[0] for row in connection.execute("TABLE receipts")}
                balances = dict(connection.execute("SELECT id, balance FROM accounts").fetchall())
                next_id = connection.execute("SELECT nextval('ids')").fetchone()[0]
            target.run_cli("cluster", "verify", "--tables")

        printed_time = re.search(r"the logs through (\S+)", result.stdout)[1]
        complete_time = datetime.datetime.fromisoformat(printed_time).timestamp()
        expected_balances = collections.Counter()
        for receipt_id, transfer in self.transfers.items():
            if receipt_id in receipt_ids:
                if transfer.has_failed or transfer.send_time > (restore_time or math.inf):
                    raise BugFound(f"the restore to {restore_time} contains {transfer}")
                expected_balances.update({transfer.payer: -1, transfer.payee: 1})
            elif transfer.acknowledgement_time < complete_time:
                raise BugFound(f"the restore through {complete_time} lacks {transfer}")
        if balances != {index: expected_balances[index] for index in range(ACCOUNT_COUNT)}:
            raise BugFound(f"the balances at {restore_time} do not match the receipts")
        if next_id <= max(receipt_ids):
            raise BugFound(f"expected nextval above {max(receipt_ids)}, got {next_id}")
        print(f"the restore to {restore_time} has {len(receipt_ids)} receipts")


def reproduce_bug(options: argparse.Namespace) -> None:
    with start_cluster(options, "--writers", WRITER_COUNT, "--cache-lag-ms", 20) as cluster:
        cluster.open_connection().execute(
            "CREATE SEQUENCE ids CACHE 1; CREATE TABLE receipts (id bigint PRIMARY KEY);"
            "CREATE TABLE accounts (id int PRIMARY KEY, balance int, padding text);"
            "INSERT INTO accounts SELECT id, 0, repeat('x', 500)"
            f" FROM generate_series(0, {ACCOUNT_COUNT - 1}) id"
        )
        # The catalog then has several pages.
        cluster.open_connection().execute(
            "".join(f"CREATE TABLE unused_{index} (id serial PRIMARY KEY);" for index in range(100))
        )
        scenario = Scenario(options, cluster)
        clients = [
            threading.Thread(target=scenario.run_client, args=(index % WRITER_COUNT,), daemon=True)
            for index in range(2 * WRITER_COUNT)
        ]
        for client in clients:
            client.start()
        try:
            scenario.wait_for_commits()
            scenario.run_faults()
        finally:
            scenario.stop_event.set()
            for process in scenario.processes:
                process.kill()
        for client in clients:
            client.join(TIMEOUT_SECONDS)
    for restore_time in [*scenario.restore_times, None]:
        scenario.check_restore(restore_time)


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
