"""A cursor with FOR UPDATE that is never fetched calls nextval at the transaction's next write.

--control omits the write.
"""
import functools

from harness import run_reproduction
from unfetched_cursor_runs_at_next_write import reproduce_bug

run_reproduction(functools.partial(reproduce_bug, locking_clause="FOR UPDATE"))
