# ADMIN-16: Salvage refused intact survivors

## Found by

An independent model tester, report `operations`.

## Symptom

`force-restart` refused for good, and advised emptying the only copy.

## Cause

It kept every log through its last entry, although a survivor can hold an entry without its dependencies, in
its WAL and in its pages.

## Fix

R5 keeps the latest closed snapshot. A participant erases the later entries, starts a new process, and erases
their page versions (`PageRollback`). It erases nothing that arrived after the planning. So that this is
possible, a node keeps the entries after its checkpoint's closed snapshot, and collects page versions one
checkpoint interval late and only up to what it has applied.

If survivors stopped many seconds apart, the later one had collected a kept version. A node now keeps a few
seconds of versions from when a peer with another log falls silent (`SalvageRetention`). Keeping all later
versions was rejected: hot pages would grow whenever a node is down. The range lasts 30 minutes.
It was at first lost in a restart; a new process now keeps every stored version until it has heard such a peer.
Without it, or if
a log was truncated past the snapshot, the command refuses and says to keep the directory. The first version
noticed the former only after it had erased entries (`failed_salvage_destroys_survivors.py`, from a tester).

A peer with a stalled disk still answers, so it at first started no range. It now counts as silent while its durable log positions
lag (`LogLagTracker`). Its own stall report was rejected without code: it comes after 3 s, when the versions may be collected.

## Cost

Page histories hold 3 to 6 s more of versions. With more than six nodes, a silent node costs about as much as
a long snapshot until it is replaced. Unmeasured.

## Test

`RandomSalvageTest`, `StaggeredSalvageTest`, `NineNodeSalvageTest.LogThatCannotGoBackIsRefusedAndKept`,
`ForcedRestartTest.EntryThatDependsOnALostOneIsDiscarded` and
`tests/regressions/salvage_refuses_intact_survivors.py` and `salvage_refuses_restarted_survivor.py`.

`salvage_refuses_stalled_survivor.py` covers the stalled disk.
