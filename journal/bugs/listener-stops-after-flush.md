# An idle listener got no notifications after a Flush

## Found by

An independent model tester, with `idle_listener_stops_after_flush.py`.

## Symptom

After `executemany` of psycopg 3.3, or a failed large `COPY`, nothing arrived until the next query.

## Cause

Every message ended the idle state, and only a ReadyForQuery restored it.

## Fix

Any message restores it unless a pipeline is open. A Flush or a Close opens none.

## Cost

None.

## Test

`tests/regressions/idle_listener_stops_after_flush.py`
