"""A salvage refuses intact survivors that stopped seconds apart, if the later one restarted.

storage-1 and storage-7 of nine nodes hold every log and segment. storage-1 stops 15 s earlier, so
storage-7 has collected the page versions of their common snapshot. --control stops them together.
"""
from harness import run_reproduction
from support.survivors import check_staggered_salvage, stop_and_restart_peer

run_reproduction(lambda options: check_staggered_salvage(options, stop_and_restart_peer))
