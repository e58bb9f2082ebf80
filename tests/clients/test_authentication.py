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


def test_schema_needs_usage_and_each_role_has_its_own_search_path(empty_database):
    with psycopg.connect(empty_database, autocommit=True) as superuser:
        superuser.execute("""
            CREATE USER tenant PASSWORD 'secret'; CREATE SCHEMA tenant;
            CREATE TABLE public.notes AS SELECT 'public' AS body;
            CREATE TABLE tenant.notes (body text NOT NULL); INSERT INTO tenant.notes VALUES ('own');
            GRANT ALL ON ALL TABLES IN SCHEMA public, tenant TO tenant""")
        with psycopg.connect(empty_database, user="tenant", password="secret", autocommit=True,
                             prepare_threshold=0) as tenant:
            assert tenant.execute("TABLE notes").fetchone() == ("public",)
            for statement in ["TABLE tenant.notes", "TRUNCATE tenant.notes", "CREATE SCHEMA other"]:
                with pytest.raises(psycopg.errors.InsufficientPrivilege):
                    tenant.execute(statement)
            superuser.execute("GRANT USAGE ON SCHEMA tenant TO tenant")
            for connection, body in [(tenant, "own"), (superuser, "public")] * 2:
                assert connection.execute("TABLE notes", prepare=True).fetchone() == (body,)
            with pytest.raises(psycopg.errors.NotNullViolation) as error:
                tenant.execute("INSERT INTO notes VALUES (NULL)")
            diagnostic = error.value.diag
            assert (diagnostic.schema_name, diagnostic.table_name) == ("tenant", "notes")
        superuser.execute("DROP ROLE tenant")
