# WRONG-12: Deeply nested JSON ends a writer

## Found by

An independent model tester, report `queries`.

## Symptom

`#>` on a constructed value of 60,000 levels overflowed the stack.

## Cause

Only the parser and the `jsonb` constructors checked the limit of 128 levels.

## Fix

`make_json_value` checks the depth of `json` too. A path of more than 128 steps first checks its
value, which an earlier release may have stored.

## Cost

One more pass over each constructed `json` value. Not measured.

## Test

`LargeStatementTest.ConstructedJsonHasTheDepthLimit`. The check of a stored value has no test.
