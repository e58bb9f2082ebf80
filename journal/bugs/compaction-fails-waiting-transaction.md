# The compaction of an index on time failed waiting transactions

## Found by

An independent model tester, script `compaction_fails_waiting_transaction.py`.

## Symptom

With waiting in all sessions, about 3% of the transactions that wrote a row and then read a table with such an index got `40001`.

## Cause

`ShardCompactor` did not mark its attempts (Q4), so they counted as writes of a session that does not wait.

## Fix

It marks them, because they change no row.

## Cost

None.

## Test

`tests/regressions/compaction_fails_waiting_transaction.py`
