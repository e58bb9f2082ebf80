"""TXN9, LCK11: the holder of a table lock that disconnects has results that PostgreSQL forbids.

The schedule is that of rolled_back_lock_holder_passes_reader.py, with a disconnect instead of the
ROLLBACK that would get 40001. --control lets the worker commit before the lock.
"""
from harness import run_reproduction
from rolled_back_lock_holder_passes_reader import ALTER, check_cases

CASES = [(lock, [], ["disconnect"]) for lock in ("LOCK jobs", ALTER)]

run_reproduction(lambda options: check_cases(options, CASES))
