# After a salvage, `nextval` repeated the id of a kept row

## Found by

Independent model testers.

## Symptom

A client takes an id on one writer, and inserts it on another. The only survivor has the insert but not the reservation, and
`nextval` returns that id again.

## Cause

An entry depends on what its writer has applied. A write whose attempt validates its reads needs no `sync_logs` round (W10), so it
need not follow a commit that its client has seen on another writer. That holds for any value that a client carries between writers.

## Fix

A forced restart with fewer than three intact replicas of some log has a flag in its id. Each new session compares the last such id
with one that is stored beside the counters. If they differ, one transaction advances every sequence and stores the id. It skips 2^25
values, or 4,096 ranges of a larger `CACHE`. This is a margin, and not a proof: a kept entry is about 1 s ahead of the lost reservations at most (S4).
A [short sequence](salvage-repeats-value-of-short-sequence.md) cannot afford it.

| Option | Result |
|---|---|
| A `sync_logs` round before every write | Emulated with `quorate.read_consistency = strong`: the script passes in 3 of 3 runs. Not made the default, because it adds a round trip to commits that need none, for a case that already loses acknowledged commits. The cost was not measured |
| Cut the logs at a commit time, as [the archive does](admin-09-restore-repeats-sequence.md) | Rejected without code. A survivor cannot tell an idle log from one that it has missed, so it would erase everything since an idle writer's last commit |
| Advance each sequence beyond its column | Rejected without code. The script's column is not linked to its sequence |
| Give out only values below a limit that every writer has applied | Rejected without code. It is exact, but each raise of the limit waits for all writers, as a schema change does |
| Advance the sequences after every forced restart | Rejected without code. The loss of a zone would leave gaps, although no commit is lost |

## Cost

A salvage leaves a gap in every sequence. Each later connection reads one key.

## Test

`tests/regressions/salvage_repeats_sequence_value.py`, `ForcedRestartPlanTest.RestartWithFewerThanThreeIntactReplicasOfALogIsASalvage`.
