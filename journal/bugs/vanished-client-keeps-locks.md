# A client that vanishes during a statement keeps its locks for 15 minutes

## Found by

An independent model tester, report `platform`.

## Symptom

An advisory lock was still held 180 s after its client had been cut off with a reply on its way.

## Cause

Linux sends no keepalive probes while data is unacknowledged.

## Fix

Every 10 s, a client's stream reads `TCP_INFO`, and closes if retransmissions or probes have had no
answer for 2 minutes. `TCP_USER_TIMEOUT` was rejected, because it also closes a live client that has
stopped reading.

## Cost

One system call for each connection every 10 s.

## Test

`tests/regressions/vanished_client_keeps_locks.py`.
