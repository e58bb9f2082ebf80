# A later error of a pipeline undid `DISCARD ALL`

## Found by

An independent model tester, report `pooled-clients`.

## Symptom

The previous user's `search_path` returned, so an insert went to another schema.

## Cause

The reset of the settings belonged to the implicit transaction. PostgreSQL commits it at once.

## Fix

The reset also replaces the committed settings. The rest of the pipeline keeps the transaction modes with which it
began.

## Cost

None.

## Test

`tests/regressions/discard_all_rolled_back_in_pipeline.py`.
