import select
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest


def receive_notifications(connection, expected_count):
    """Returns the process id and payload of each, without sending anything."""
    notifications = []
    deadline = time.monotonic() + 30
    while len(notifications) < expected_count and time.monotonic() < deadline:
        select.select([connection.fileno()], [], [], 1)
        connection.pgconn.consume_input()
        while notification := connection.pgconn.notifies():
            notifications.append((notification.be_pid, notification.extra.decode()))
    return notifications


@pytest.mark.parametrize("idle_timeout", ["0", "1h"])
def test_idle_listener_receives_each_notification_once_in_order(writers, idle_timeout):
    def send_notifications(writer):
        with psycopg.connect(writer["dsn"]) as connection:
            for number in range(100):
                connection.execute("SELECT pg_notify('scans', %s)", [str(number)])
                connection.commit()
            return connection.info.backend_pid

    with psycopg.connect(writers[0]["dsn"], autocommit=True) as listener:
        listener.execute(f"SET idle_session_timeout = '{idle_timeout}'; LISTEN scans")
        with ThreadPoolExecutor(4) as pool:
            process_ids = list(pool.map(send_notifications, writers * 2))
        notifications = receive_notifications(listener, 400)
        for process_id in process_ids:
            payloads = [payload for sender, payload in notifications if sender == process_id]
            assert payloads == [str(number) for number in range(100)]
        assert listener.execute("SELECT 1").fetchone() == (1,)


def test_own_notification_precedes_the_end_of_its_response(dsn):
    with psycopg.connect(dsn, autocommit=True) as connection:
        payloads = []
        connection.add_notify_handler(lambda notification: payloads.append(notification.payload))
        connection.execute("LISTEN scans; NOTIFY scans, 'own'")
        assert payloads == ["own"]
