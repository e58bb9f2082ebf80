# One disk of another history imposed its membership, and the cluster erased its data

## Found by

An independent model tester, report `wal-fixes`.

## Symptom

After a rollback, one returning disk of the discarded history made every node drop its logs and erase its pages.
At an upgrade, a foreign `wal/` was refused, but its membership was adopted.

## Cause

E4 checks a membership only by its sender's logs. A writer adopted it unchecked, and forwarded it without any. A
drained node has no logs either.

## Fix

A node without an active log replica forwards the notice that it adopted unchanged, and the receiver checks it as if
it came from its source. The notice also carries the source's applied entries, and a drained node sends none until
its page store has opened.

Making writers ignore or withhold unconfirmed notices was rejected: at a full restart, a writer can be the only
relay between two storage nodes (DUR11).

## Cost

[It left other cases, and caused two outages](unconfirmed-membership-erases-replicas.md).

## Test

`ForeignMembershipTest`.
