import re
import socket
import struct
from pathlib import Path

import psycopg
import pytest
from writer_faults import get_addresses


def request_scram_salt(address, user):
    host, port = address.split(":")
    with socket.create_connection((host, int(port))) as connection:
        stream = connection.makefile("rb")

        def exchange_messages(message_type, body):
            connection.sendall(message_type + struct.pack("!I", len(body) + 4) + body)
            _, size = struct.unpack("!cI", stream.read(5))
            return stream.read(size - 4)

        exchange_messages(b"", struct.pack("!HH", 3, 0) + b"user\0" + user + b"\0\0")
        client_first = b"n,,n=,r=nonce"
        server_first = exchange_messages(
            b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", len(client_first)) + client_first)
        return re.findall(rb",s=([^,]+)", server_first)[0]


def test_unknown_user_has_the_same_salt_on_every_writer(writers):
    first, second = get_addresses(writers)
    assert request_scram_salt(first, b"unknown") == request_scram_salt(second, b"unknown")
    assert request_scram_salt(first, b"unknown") != request_scram_salt(first, b"other")


def test_failed_login_is_logged_on_one_line(writers):
    with pytest.raises(psycopg.OperationalError):
        psycopg.connect(writers[0]["dsn"], user="two\nlines", password="mistyped")
    log = (Path(writers[0]["data_dir"]).parent / "logs/writer-1.log").read_text()
    assert r'login of user "two\nlines" from 127.0.0.1 failed with SQLSTATE 28P01' in log
    assert "mistyped" not in log
