# A `setval` committed after its session had lost an advisory lock

## Found by

An independent model tester, as one repeated id in 16,900 commits under kills and pauses. The directed script came later.

## Symptom

A session called `setval(s, max(id))` under an advisory lock while its writer was paused. The epoch ended, and the next holder inserted.
After the pause the first session got `57P01`, but its `setval` took effect, so a default repeated the id of that insert.

## Cause

`setval` commits in an independent transaction, which the writer executed again in its next epoch. Only the start of a statement and
the commit of the client's transaction validated the session's locks (N2).

## Fix

`ReplacedCounters::run_counter_change` validates the locks in every execution. An execution commits only in the epoch in which it began.

## Cost

A `nextval` that needs a new range also gets `57P01` after the loss, slightly before its connection would be closed.

## Test

`tests/regressions/setval_commits_after_lock_loss.py`. It shows the suspected mechanism; the tester's own run was not repeated.
