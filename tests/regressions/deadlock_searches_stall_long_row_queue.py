"""WAIT2, WAIT1, LIM6: a queue of 4,000 sessions on one row almost stopped, although its holder had
committed.

Trigger: with quorate.on_conflict = wait, a transaction holds a row for 5 s while SESSION_COUNT
sessions of another writer wait for it. Each of them commits as soon as its UPDATE returns. Every
waiter searched the whole queue for a deadlock once a second, which took all of the writer's CPU.

The control sets deadlock_timeout to one hour.
"""
import base64
import collections
import functools
import hashlib
import hmac
import os
import resource
import selectors
import socket
import struct
import time

from harness import BugFound, run_reproduction, start_cluster

SESSION_COUNT = int(os.environ.get("SESSION_COUNT", 4000))
TIMEOUT_SECONDS = 60
derive_key = functools.cache(hashlib.pbkdf2_hmac)


class Session:
    """A minimal client, because libpq repeats the SCRAM key derivation for each connection."""

    def __init__(self, dsn, options):
        fields = dict(item.split("=", 1) for item in dsn.split())
        self.socket = socket.create_connection((fields["host"], int(fields["port"])), timeout=60)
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


def reproduce_bug(options):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    settings = "-c quorate.on_conflict=wait" + " -c deadlock_timeout=1h" * options.control
    update = "BEGIN; UPDATE counters SET total = total + 1 WHERE id = 1"
    with start_cluster(options, "--writers", 2, "--writer-threads", 3) as cluster:
        holder = cluster.open_connection(1, options=settings)
        holder.execute(
            "CREATE TABLE counters (id int PRIMARY KEY, total int); INSERT INTO counters VALUES"
            " (1, 0)"
        )
        sessions = [Session(cluster.dsns[0], settings) for _ in range(SESSION_COUNT)]
        holder.execute(update)
        selector = selectors.DefaultSelector()
        for session in sessions:
            session.send_query(update)
            selector.register(session.socket, selectors.EVENT_READ, session)
        time.sleep(5)
        holder.execute("COMMIT")
        start_time, outcomes = time.monotonic(), collections.Counter()
        while selector.get_map() and time.monotonic() - start_time < TIMEOUT_SECONDS:
            for key, _ in selector.select(1):
                if (outcome := key.data.read_reply()) == "UPDATE 1":
                    key.data.send_query("COMMIT")
                else:
                    outcomes[outcome] += 1
                    selector.unregister(key.fileobj)
        elapsed_seconds = time.monotonic() - start_time
        print(f"{dict(outcomes)} in {elapsed_seconds:.1f} s")
        if outcomes["COMMIT"] < SESSION_COUNT:
            raise BugFound(
                f"expected {SESSION_COUNT} commits within seconds of the holder's; actual:"
                f" {dict(outcomes)} after {elapsed_seconds:.0f} s, and the others still wait"
            )


run_reproduction(reproduce_bug)
