# A loser that committed without a re-execution repeated an id

## Found by

An independent model tester, with `replay_without_reexecution_repeats_id.py`.

## Symptom

With `quorate.on_conflict = replay`, a transaction locked a row and took a default id. A load locked the same row, inserted `max(id) + 1`, called `setval` and committed. Both stored that id.

## Cause

The load had changed no row that the loser had read, so the loser committed after a comparison of rows. Only a re-execution checks the generation of the logged values.

## Fix

If any `setval` has followed the snapshot, `RowPlacer::check_reads` checks the leaves as it does without replay. The loser is then re-executed, and gets new values.
The check belongs to the placement and to each move of the snapshot, so no `setval` and commit of a rival can pass between it and the comparison of rows.

## Cost

The placement does not know which sequences a transaction has used. So after a `setval` of any sequence, a loser is re-executed, and gets `40001` if it cannot be replayed.

## Test

The script, in `tests/regressions`. It fails without the fix.
