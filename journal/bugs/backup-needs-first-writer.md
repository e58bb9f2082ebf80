# A logical backup failed if the first writer was full

## Found by

A lead of an independent model tester.

## Symptom

`backup --output` and `verify --tables` failed at the session limit of one writer, although another had room.

## Cause

Both used only the first running writer.

## Fix

They use the first that accepts a session.

## Cost

None.

## Test

`tests/regressions/logical_backup_needs_first_writer.py`, in which a wrong database name causes the refusal.
