"""A retry that writes before it takes a contended advisory lock never commits.

Its write fixes the snapshot, and the lock's holder then changes the row that the retry updates.
--control omits the write.
"""
import functools

from harness import run_reproduction
from late_advisory_lock_outlasts_reservation import reproduce_bug

run_reproduction(functools.partial(reproduce_bug, first_sql="INSERT INTO rates VALUES (1)"))
