# A rebased commit lost its change record

## Found by

An independent model tester, in one recorded history under faults. Its directed attempt did not repeat it.

## Symptom

An acknowledged insert was missing from the change feed. It had followed an `08007` on a writer with several threads.

## Cause

A commit releases its lane with the `08007`, while its attempt is undecided. The next commit appended to the older version of that lane, and was rebased. A
rebase repeats the changes of the keys that the execution has recorded. A lane has none, so the record was dropped, and the commit went on.

## Fix

A leaf is rebased only if the execution has recorded a key of its tree. Otherwise it is executed again.

## Cost

None.

## Test

`rebase_drops_change_record.py`.
