"""After an undeclared rollback, a discarded disk excludes the nodes that its history has removed.

--control starts that node with its copy instead.
"""
from harness import run_reproduction
from support.discarded_removal import check_discarded_removal

run_reproduction(lambda options: check_discarded_removal(options, declares_rollback=False))
