from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import psycopg
import pytest
from writer_faults import check_available, kill_writer, pause_writer, retry_until_success


@contextmanager
def partition_writer(writer, run_cluster_command):
    run_cluster_command("fault", "partition", writer["name"])
    try:
        yield
    finally:
        run_cluster_command("fault", "heal")
        retry_until_success(lambda: check_available(writer))


@pytest.mark.parametrize("inject_fault", ids=["kill", "pause", "partition"], argvalues=[
    kill_writer, lambda writer, _: pause_writer(writer), partition_writer])
def test_holder_on_a_failed_writer_loses_its_lock_and_cannot_commit(
        dsn, writers, run_cluster_command, inject_fault):
    with (psycopg.connect(dsn, autocommit=True) as holder,
          psycopg.connect(writers[1]["dsn"], autocommit=True) as successor):
        holder.execute("SELECT pg_advisory_lock(1)")
        holder.execute("UPDATE depots SET name = 'first'")
        assert successor.execute("SELECT pg_try_advisory_lock(1)").fetchone() == (False,)
        with inject_fault(writers[0], run_cluster_command):
            successor.execute("SET lock_timeout = '60s'; SELECT pg_advisory_lock(1)")
            assert successor.execute("SELECT name FROM depots").fetchall() == [("first",)]
        with pytest.raises(psycopg.OperationalError):
            holder.execute("UPDATE depots SET name = 'stale'")
        successor.execute("SET quorate.read_consistency = strong; SELECT pg_advisory_unlock(1)")
        assert successor.execute("SELECT name FROM depots").fetchall() == [("first",)]


def test_advisory_lock_serializes_read_modify_write_without_conflicts(dsn, writers):
    def insert_parcels(writer):
        with psycopg.connect(writer["dsn"]) as connection:
            for _ in range(25):
                connection.execute("SELECT pg_advisory_xact_lock(2)")
                row_count, = connection.execute("SELECT count(*) FROM parcels").fetchone()
                connection.execute("INSERT INTO parcels (priority) VALUES (%s)", [row_count])
                connection.commit()

    with ThreadPoolExecutor() as executor:
        list(executor.map(insert_parcels, writers * 2))
    with psycopg.connect(dsn) as connection:
        rows = connection.execute("SELECT priority FROM parcels ORDER BY 1").fetchall()
    assert [priority for priority, in rows] == list(range(100))


def test_interactive_workers_run_each_job_once_without_conflicts(dsn, writers):
    job_count = 200

    def run_jobs(writer):
        job_ids = []
        with psycopg.connect(writer["dsn"]) as connection:
            while job := connection.execute(
                    "SELECT id FROM parcels ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED").fetchone():
                job_ids += job
                connection.execute("DELETE FROM parcels WHERE id = %s", job)
                connection.commit()
        return job_ids

    with psycopg.connect(dsn) as connection:
        connection.execute(f"INSERT INTO parcels (id) SELECT generate_series(1, {job_count})")
    with ThreadPoolExecutor() as executor:
        assert sorted(sum(executor.map(run_jobs, writers * 2), [])) == list(range(1, job_count + 1))
