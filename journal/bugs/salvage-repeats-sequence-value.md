# After a salvage, `nextval` repeats the id of a kept row (open)

## Found by

Independent model testers.

## Symptom

A client takes an id on one writer, and inserts it on another. The only survivor has the insert but not the reservation, and
`nextval` returns that id again.

## Cause

An entry depends on what its writer has applied. A write whose attempt validates its reads needs no `sync_logs` round (W10), so it
need not follow a commit that its client has seen on another writer. That holds for any value that a client carries between writers.

## Fix

None yet.

| Option | Result |
|---|---|
| A `sync_logs` round before every write | Emulated with `quorate.read_consistency = strong`: the script passes in 3 of 3 runs. Not made the default, because it adds a round trip to commits that need none, for a case that already loses acknowledged commits. The cost was not measured |
| Cut the logs at a commit time, as [the archive does](admin-09-restore-repeats-sequence.md) | Rejected without code. A survivor cannot tell an idle log from one that it has missed, so it would erase everything since an idle writer's last commit |
| Advance each sequence beyond its column | Rejected without code. The script's column is not linked to its sequence |
| Advance each sequence by a margin after a salvage | Not built. A kept entry is at most 1 s ahead of the lost reservations (S4), so a margin can suffice for `bigint`, but not for a small or cycling sequence |

The steps of a salvage now include a check of the sequences.

## Cost

None.

## Test

`tests/known_issues/salvage_repeats_sequence_value.py` is expected to fail.
