# Every re-execution of a large `COPY` lost (partly fixed)

## Found by

An independent model tester, report `orm-clients`.

## Symptom

A `COPY` of 600,000 rows into a table with a random `uuid` key did not commit within 270 s beside short inserts, which waited
up to 136 s. Without them it took 21 s. The machine was overloaded.

## Cause

The re-execution lost on a page that it had claimed. A packet of over 16 MiB is sent to one replica after another, and the release of the claims
overtook it. A replica also saw all claims expire, because no update arrived for 100 ms during the commit. Stretched ticks of the writer
could expire them too, which only the simulator has shown.

## Fix

An attempt with over 4 MiB of redo keeps its claims until it has won its votes. The claims of a large transaction outlast 1 s of silence after
their upgrade, and three renewal intervals. The last two changes alone did not help. The `COPY` now commits in its second execution.

The inserts still wait for that execution, 12 s on an overloaded machine. Avoiding that needs a placement of private leaves on newer pages.

## Cost

If a writer dies during such a commit, its claims last for up to 1 s instead of 100 ms.

## Test

The three tests of `LargeRetryScenario`. `tests/known_issues/large_copy_with_random_keys_blocks_inserts.py` is expected to fail for the wait.
