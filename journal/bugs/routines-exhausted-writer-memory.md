# One small statement with a routine exhausted the memory of a writer

## Found by

An independent model tester, script `routines_bypass_memory_limit.py`.

## Symptom

A recursive function, nested parameter defaults, or many mentions of a wide row variable took over 4 GB.

## Cause

Each call limited only its own variables, and charged no pool. Caught errors and both expansions were not counted.

## Fix

All running routines of a session share one `RoutineMemory`, which has the limit of a statement and charges the pool. It counts variables, caught errors,
the array of `FOREACH`, and the arguments and an estimate of the syntax tree of `EXECUTE`. A large value that several levels share counts once.
The arguments of `RAISE` count too. From the third level of calls on, a statement charges its values of 256 bytes or more to the pool, instead of only those of 64 KiB. Once `RAISE` could fail at the limit, a handler caught that and recursed, while each level kept
the last value of its expressions; those are now released after each evaluation.
Defaults and row variables count against the 1,000,000 expanded nodes of a statement.

## Cost

Routines that held more than 576 MiB together now get `53200`. The outermost call allocates one more object. The bodies of temporary functions,
prepared statements and custom settings are still not counted.

## Test

`RoutineLimitsTest`, and the script in `tests/regressions`.
