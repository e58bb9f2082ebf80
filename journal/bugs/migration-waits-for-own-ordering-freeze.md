# A one-shot migration waited for its own ordering freeze

## Found by

An independent model tester, script `migration_waits_for_own_ordering_freeze.py`.

## Symptom

A migration that wrote and altered a busy published table took 2 s, and all writes to that table waited as long.

## Cause

A freeze for the [order of the feed](old-row-follows-added-column.md) lasts until its transaction ends. `TableFreezer::wait_for_freeze` exempted only early freezes,
so each re-execution waited for the timeout of the previous one's freeze.

## Fix

It exempts the freezes of the transaction's commit attempts too.

## Cost

None.

## Test

`tests/regressions/migration_waits_for_own_ordering_freeze.py`
