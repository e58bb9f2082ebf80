# A disk of a discarded history excludes current nodes (open)

## Found by

An independent model tester, report `history-fixes`.

## Symptom

If the discarded history had removed nodes, those exit after one of its disks has returned. No data is lost.

## Cause

`GenerationRegistry` stores a peer's exclusions at the handshake, before any history is compared.

## Fix

None. It needs [the same confirmation](new-unconfirmed-membership-erases-replicas.md) as a membership. The manual
gives the remedy, which is to delete every `generations` file.

## Test

None.
