# HANG-16: A host list does not get past a writer that resumes or stops

## Found by

Independent model testers, with the scripts below.

## Symptom

libpq did not try its second host after the first had been paused for 1.6 s, or had got SIGTERM.

## Cause

Closing the listening socket reset the connections in its accept queue, and a shutdown answered a startup with `57P01`.
libpq continues only after a refusal, a timeout or `57P03`.

## Fix

The listener drops further SYNs and accepts its whole queue before it closes. At a shutdown, a connection without a session
continues its startup for up to 1 s, and gets `57P03`.

## Cost

A client whose SYN arrives while the listener closes is refused only when it repeats it, after 1 s.

## Test

`tests/regressions/host_list_fails_at_resumed_writer.py`
