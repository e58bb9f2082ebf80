"""One value of each SQL type, for the round trips of the Python drivers."""

from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from uuid import UUID

SAMPLES = [
    ("smallint", -7),
    ("integer", 2**31 - 1),
    ("bigint", -2**63),
    ("numeric", Decimal("-12345678901234567890.0500")),
    ("double precision", 0.1),
    ("boolean", True),
    ("text", "Malmö 'quoted' \\"),
    ("bytea", b"\x00\xff\\"),
    ("uuid", UUID("12345678-9abc-def0-1234-56789abcdef0")),
    ("date", date(1999, 12, 31)),
    ("timestamp", datetime(2024, 2, 29, 1, 2, 3, 456789)),
    ("timestamptz", datetime(2024, 2, 29, 1, 2, 3, tzinfo=timezone.utc)),
    ("interval", timedelta(days=3, seconds=5, microseconds=7)),
    ("text[]", ["a,b", None, '"']),
    ("bigint[]", [1, 2**40]),
    ("integer", None),
]
