# A view's `regtype::text` ignores `search_path` (open)

## Found by

A lead of an independent model tester.

## Symptom

It qualifies a visible type outside `public`, and never one in `public`.

## Cause

From reading: the cast counts as immutable in `is_text_format_stable`, so it is evaluated with the search path of
stored SQL.

## Fix

Not attempted. A stable cast would need a check that stored indexes and generated columns with it still load.

## Cost

None.

## Test

`tests/known_issues/view_formats_regtype_for_other_path.py` is expected to fail.
