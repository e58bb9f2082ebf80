# A cancel and then SIGTERM closed an undecided commit without `08007`

## Found by

An independent model tester, as a lead.

## Symptom

The connection closed without a message.

## Cause

`Runner::wait_for_commit` examined only the first interrupt. The waits for a schema change and for
predecessors examined none.

## Fix

All three end 4 s after the first `57P01`, whichever interrupts precede or follow it.

A related lead, `57P03` for a committed attempt whose predecessor has an unknown outcome, did not reproduce.
Both are in one epoch of one log, and entries get their outcomes in order, so a skip makes both unknown. Only
an attempt without writes commits ahead of its predecessor, and `57P03` is true for it. `Runner::submit` now
asserts this.

## Cost

None.

## Test

`UnknownOutcomeTest`
