# A dump lost the rows of a table with a `regprocedure` value

## Found by

An independent model tester, with `dump_loses_rows_with_regprocedure.py`.

## Symptom

The table's `COPY` failed with `42883`. A value also named another routine under another `search_path`, and `=` on two
values failed with `42725`.

## Cause

A value held the signature as the writing session would print it, and every reader got that text.

## Fix

A value holds the signature under the path of stored SQL, and the output function prints it for the reader's path.
Values that were written under the default path keep their bytes. The type has its own comparison operators.

A value can outlive its routine, where PostgreSQL prints an OID. So an unknown name is kept under the settings of a
dump: an empty `search_path` and `check_function_bodies = off`.

## Cost

Under another path, each printed value is resolved. A bare name that an earlier release stored under another path means
the routine in `public`, if there is one.

## Test

`tests/regressions/dump_loses_rows_with_regprocedure.py`, `dump_fails_on_released_definitions.py` and
`tests/sql/scripts/routine_signatures.sql`.
