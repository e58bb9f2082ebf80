# With waiting, `SELECT INTO` ran its function for every row

## Found by

An independent model tester, script `waiting_select_into_runs_function_for_all_rows.py`.

## Symptom

`SELECT redeem(id) INTO v FROM vouchers` committed one redemption for each row. So did a SQL function with a scalar
result.

## Cause

A waiting statement computes all its rows before it claims them, and did not know how many its caller reads.

## Fix

`NestedStatement::row_limit` passes that number. The waiting statement ends its query there, so it also locks only those
rows.

## Cost

None. A `FOR` loop still computes all rows before its first iteration.

## Test

The script is in `tests/regressions`.
