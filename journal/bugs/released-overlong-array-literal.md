# A `CHECK` of 0.4.0 with an overlong array literal rejected every row

## Found by

A lead of an independent model tester.

## Symptom

After the upgrade, a check or view with `'{north}'::code[]`, for a domain over `varchar(3)`, failed with `22001`. Its
table was missing after a dump.

## Cause

That release truncated the elements. The fix of that bug applied to stored SQL too.

## Fix

Such a literal is truncated in stored SQL, and in the definitions of a restore or dump. A new definition cannot have
one.

## Cost

None.

## Test

`RestoreScriptTest.TruncatesAnOverlongArrayLiteralOfAnEarlierRelease`
