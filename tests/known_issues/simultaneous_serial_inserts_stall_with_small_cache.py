"""TXN18, TXN15, LIM6: with a small cache, thousands of one-row inserts need a minute to commit.

Trigger: a writer has a cache of 8 MiB. SESSION_COUNT of its sessions each insert one row with a
serial key in a transaction block, and then all send COMMIT. No two of them conflict by key.

The control has a cache of 512 MiB.
Depends on timing.
"""
import base64
import collections
import functools
import hashlib
import hmac
import os
import resource
import socket
import struct
import time
import tomllib
import urllib.request

from harness import BugFound, run_reproduction, start_cluster

SESSION_COUNT = int(os.environ.get("SESSION_COUNT", 8000))
ALLOWED_SECONDS = 15
derive_key = functools.cache(hashlib.pbkdf2_hmac)


class Session:
    """A minimal client, because libpq repeats the SCRAM key derivation for each connection."""

    def __init__(self, dsn, options):
        fields = dict(item.split("=", 1) for item in dsn.split())
        self.socket = socket.create_connection((fields["host"], int(fields["port"])), timeout=150)
        self.input = self.socket.makefile("rb")
        parameters = f"user\0{fields['user']}\0database\0{fields['dbname']}\0options\0{options}\0\0"
        self.send_message(b"", struct.pack("!I", 3 << 16) + parameters.encode())
        self.read_message()
        first = b"n=,r=" + base64.b64encode(os.urandom(18))
        self.send_message(
            b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", len(first) + 3) + b"n,," + first
        )
        challenge = self.read_message()[1][4:]
        values = dict(item.split(b"=", 1) for item in challenge.split(b","))
        salted = derive_key(
            "sha256", fields["password"].encode(), base64.b64decode(values[b"s"]), int(values[b"i"])
        )
        key, final = hmac.digest(salted, b"Client Key", "sha256"), b"c=biws,r=" + values[b"r"]
        signature = hmac.digest(
            hashlib.sha256(key).digest(), b",".join([first, challenge, final]), "sha256"
        )
        self.send_message(
            b"p", final + b",p=" + base64.b64encode(bytes(a ^ b for a, b in zip(key, signature)))
        )
        self.read_reply()

    def send_message(self, kind, body):
        self.socket.sendall(kind + struct.pack("!I", len(body) + 4) + body)

    def send_query(self, sql):
        self.send_message(b"Q", sql.encode() + b"\0")

    def read_message(self):
        kind, length = struct.unpack("!cI", self.input.read(5))
        return kind, self.input.read(length - 4)

    def read_reply(self):
        """Returns the last command tag, or the SQLSTATE of an error."""
        outcome = None
        while (message := self.read_message())[0] != b"Z":
            if message[0] == b"C":
                outcome = message[1][:-1].decode()
            elif message[0] == b"E":
                outcome = next(
                    field[1:].decode() for field in message[1].split(b"\0") if field[:1] == b"C"
                )
        return outcome


def execute_in_all(sessions, sql):
    for session in sessions:
        session.send_query(sql)
    return collections.Counter(session.read_reply() for session in sessions)


def print_counters(cluster):
    address = tomllib.loads((cluster.data_directory / "cluster.toml").read_text())["writer"][0][
        "metrics_address"
    ]
    for line in urllib.request.urlopen(f"http://{address}/metrics").read().decode().splitlines():
        if any(
            name in line
            for name in ("right_link", "fetched", "placed_rows", "moved_generated", "evicted_page")
        ):
            print(line)


def reproduce_bug(options):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    insert = "INSERT INTO events DEFAULT VALUES"
    cache_mb = 512 if options.control else 8
    with start_cluster(
        options, "--writers", 2, "--writer-threads", 3, "--cache-mb", cache_mb
    ) as cluster:
        cluster.open_connection(1).execute(
            """CREATE TABLE events (id serial PRIMARY KEY, created_at timestamptz DEFAULT now());
            CREATE INDEX ON events (created_at)"""
        )
        sessions = [Session(cluster.dsns[0], "") for _ in range(SESSION_COUNT)]
        execute_in_all(sessions, insert)
        execute_in_all(sessions, f"BEGIN; {insert}")
        start_time = time.monotonic()
        outcomes = execute_in_all(sessions, "COMMIT")
        elapsed_seconds = time.monotonic() - start_time
        print(f"{dict(outcomes)} in {elapsed_seconds:.1f} s")
        print_counters(cluster)
        if elapsed_seconds > ALLOWED_SECONDS:
            raise BugFound(
                f"expected {SESSION_COUNT} commits in about 1 s; actual: {dict(outcomes)} in"
                f" {elapsed_seconds:.0f} s"
            )


run_reproduction(reproduce_bug)
