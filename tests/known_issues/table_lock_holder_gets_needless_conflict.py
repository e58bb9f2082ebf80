"""The holder of a SHARE lock gets 40001, although nobody has written its table.

It has only read, and commits after another holder that wrote a different table. With --control,
that one has committed before it begins.
"""
from harness import run_reproduction
from second_table_lock_fails_after_wait import check_holders

LOCK = "LOCK jobs IN SHARE MODE"
WRITE = f"{LOCK}; INSERT INTO results VALUES (1)"

run_reproduction(lambda options: check_holders(options, WRITE, LOCK))
