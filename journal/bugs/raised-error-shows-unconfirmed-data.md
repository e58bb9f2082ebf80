# An error that a routine raised as 40001 showed uncommitted or outdated data

## Found by

An independent model tester, script `raised_serialization_failure_skips_confirmation.py`.

## Symptom

A version check that raised `serialization_failure` reported a version that never committed, or failed on one that an
acknowledged commit had replaced.

## Cause

The engine recognized its own conflicts, cancellations and outages by their SQLSTATE, and does not confirm the reads
before those. `RAISE` can choose any SQLSTATE, so it could also close the connection (`57P01`, `08006`, `08007`), start
a replay, or make a retry reserve pages.

## Fix

`RAISE EXCEPTION` sets a flag in the code (`base/raised_error.h`), so it equals no code of the engine, and each present
and future comparison treats it as an error on the data. Only the wire protocol, handlers, `SQLSTATE` and the metrics
remove the flag. A separate field was rejected, because each of about 80 comparisons would have had to test it. Handlers
now catch a raised `40001` or `57014`, and `OTHERS` excludes `57014`, as in PostgreSQL.

## Cost

A transaction that raises `40001` itself is no longer executed again by the writer, and its retry gets no reservation.

## Test

`RaisedErrorTest.*`. The script is in `tests/regressions`.
