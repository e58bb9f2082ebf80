# `extra_float_digits` rounded a stored composite literal

## Found by

An independent model tester, as a lead without a script.

## Symptom

After `SET extra_float_digits = 0`, `DEFAULT '(0.12345678901234567)'` stored 15 digits. So did a check, a view, a parameter's default and the rows of `ADD COLUMN`.

## Cause

A literal whose meaning can depend on the session is stored as the text of its value, which used the session's precision.

## Fix

`format_stored_literal` always writes the exact form. The restore script had the same mistake for the initial value of an added column, but only if a client read it
with such a setting; `quorate backup` does not.

## Cost

None.

## Test

`tests/sql/scripts/ddl_literal_float_digits.sql`, which fails without the fix.
