"""Functions and triggers through COPY, the extended protocol, roles and psql."""

import psycopg
import pytest

SCHEMA = """
    CREATE TABLE parcels (id int PRIMARY KEY, label text);
    CREATE TABLE audit (id serial, entry text);
    CREATE FUNCTION audit_parcel() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
        INSERT INTO audit (entry) VALUES (concat_ws(' ', TG_WHEN, NEW.id));
        NEW.label := upper(NEW.label);
        RETURN CASE WHEN NEW.id > 0 THEN NEW END;
    END $$;
    CREATE TRIGGER a BEFORE INSERT ON parcels EXECUTE FUNCTION audit_parcel();
    CREATE TRIGGER b BEFORE INSERT ON parcels FOR EACH ROW EXECUTE FUNCTION audit_parcel();
    CREATE TRIGGER c AFTER INSERT ON parcels FOR EACH ROW EXECUTE FUNCTION audit_parcel();
    CREATE TRIGGER d AFTER INSERT ON parcels EXECUTE FUNCTION audit_parcel();
    CREATE FUNCTION add_parcel(int) RETURNS text LANGUAGE sql AS $$
        INSERT INTO parcels VALUES ($1) RETURNING current_user || ' ' || session_user $$"""


@pytest.fixture
def connection(empty_database):
    with psycopg.connect(empty_database, autocommit=True) as connection:
        connection.execute(SCHEMA)
        yield connection


def read_audit(connection):
    return [entry for entry, in connection.execute("SELECT entry FROM audit ORDER BY id")]


@pytest.mark.parametrize("data, labels, entries", [
    ("", [], []),
    ("1,a\n0,b\n2,c\n", ["A", "C"], ["BEFORE 1", "BEFORE 0", "BEFORE 2", "AFTER 1", "AFTER 2"])])
def test_copy_fires_triggers(connection, data, labels, entries):
    cursor = connection.cursor()
    with cursor.copy("COPY parcels FROM STDIN CSV") as copy:
        copy.write(data)
    assert cursor.rowcount == len(labels)
    assert [label for _, label in connection.execute("TABLE parcels ORDER BY id")] == labels
    assert read_audit(connection) == ["BEFORE", *entries, "AFTER"]


def test_privileges(connection, empty_database):
    connection.execute("CREATE ROLE courier LOGIN PASSWORD 'secret'")
    with psycopg.connect(empty_database, user="courier", password="secret",
                         autocommit=True) as courier:
        def expect_refusal(statement):
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                courier.execute(statement)

        expect_refusal("SELECT add_parcel(1)")
        expect_refusal("ALTER FUNCTION add_parcel SECURITY DEFINER")
        connection.execute("ALTER FUNCTION add_parcel SECURITY DEFINER")
        assert courier.execute("SELECT add_parcel(%s), current_user", [1]).fetchone() == (
            f"{connection.info.user} courier", "courier")
        with pytest.raises(psycopg.errors.UniqueViolation):
            courier.execute("SELECT add_parcel(1)")
        expect_refusal("TABLE audit")
        connection.execute("REVOKE ALL ON ALL FUNCTIONS IN SCHEMA public FROM PUBLIC")
        expect_refusal("SELECT add_parcel(2)")
        connection.execute("GRANT EXECUTE ON FUNCTION add_parcel(int) TO courier")
        courier.execute("SELECT add_parcel(2)")
    connection.execute("DROP ROLE courier")


def test_timeout_ends_endless_deferred_triggers(connection):
    connection.execute("""
        CREATE CONSTRAINT TRIGGER e AFTER INSERT ON audit INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION audit_parcel();
        CREATE OR REPLACE FUNCTION audit_parcel() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO audit DEFAULT VALUES; RETURN NEW; END $$;
        SET statement_timeout = 200""")
    with pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute("SELECT add_parcel(1)")
    connection.execute("RESET statement_timeout")
    assert read_audit(connection) == []


@pytest.mark.parametrize("command, expected", [
    (r"\d parcels", "b BEFORE INSERT ON parcels FOR EACH ROW"),
    (r"\df+ add_parcel", "volatile")])
def test_psql_describes_them(connection, run_client, command, expected):
    assert expected in run_client("psql", "-Xc", command)
