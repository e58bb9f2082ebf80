"""Behind pgbouncer, a client inherits another's choice of MDY, and COPY accepts an ambiguous date.

--control omits the other client's SET.
"""
import functools

from harness import run_reproduction
from pgbouncer_disables_ambiguous_date_check import reproduce_bug

run_reproduction(functools.partial(reproduce_bug, other_order="MDY"))
