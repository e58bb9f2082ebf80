# A waiting statement with a volatile key was repeated without a limit

## Found by

An independent model tester, as a lead without a script.

## Symptom

An `INSERT` in a transaction block never ended if its unique key differed in each execution, and its trigger read a busy row.
A serial key sufficed if the trigger updated the new row.

## Cause

After a new turn, the reads of nested statements must be current. Each execution had a new turn.

## Fix

After 8 executions, the statement still waits for its new keys, but is repeated for one only if that key has changed.

## Cost

From then on, a trigger can miss the commit of a previous holder of the new key that has left the key absent.

## Test

`tests/regressions/new_key_repeats_waiting_statement.py`
