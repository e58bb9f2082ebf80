# A `regproc` value of 0.4.0 with a schema is not found after the upgrade (open)

## Found by

An independent model tester, with `upgraded_regproc_value_is_not_found.py`.

## Symptom

`WHERE routine = 'public.scan'::regproc` misses the row that 0.4.0 stored from the same literal, and a unique key admits the routine again.

## Cause

That release stored the text of the literal. Input [now gives one spelling](regproc-depends-on-search-path.md), and values and keys compare as text.

## Fix

An attempt kept the typed text of a routine in `public`. It passed the script, but `'public.scan'::regproc = 'scan'::regproc` was false again, and
the text of a dump turned a stored `scan` into `public.scan`, which a query then missed. It was reverted, because that affects every new value.
A comparison by OID would not correct the stored keys, and the upgrade rewrites no rows. The changelog has an `UPDATE` that repairs a column, which `--control` runs.

## Cost

None.

## Test

`tests/known_issues/upgraded_regproc_value_is_not_found.py` is expected to fail.
