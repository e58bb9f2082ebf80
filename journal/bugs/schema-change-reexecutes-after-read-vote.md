# A one-shot schema change ran again after every lost vote

## Found by

A review of a test that hung until its hook got a pause of 10 ms.

## Symptom

`TRUNCATE` did not end if another commit came just before each of its attempts.

## Cause

The attempt lost to the read vote that the other commit still had on the guard page, and was executed again.
The hook then waited for the end of the turn, inside the execution, so each turn was twice as long as the last.

## Fix

While its pages are unchanged, a one-shot schema change submits the same write set again, as an interactive
transaction does. The pause is removed.

The first version had already released the transaction, whose spilled pages could then be freed before the second
attempt. A `--mixed` seed showed two commits on one page version. The transaction now lives until its last attempt.

## Cost

None.

## Test

`TableRemovalTest.BareRemovalCommitsDespiteAWriteBeforeEachCommit` and `ResubmissionTest`.
