"""A salvage refuses intact survivors if the disk of one had stalled while its process kept running.

The disk of storage-1 stalls 15 s before all nine nodes stop. --control omits the stall.
"""
from harness import run_reproduction
from support.survivors import check_staggered_salvage, stall_first_survivor

run_reproduction(lambda options: check_staggered_salvage(options, stall_first_survivor))
