# A disk of a discarded history excludes current nodes

## Found by

An independent model tester, report `history-fixes`.

## Symptom

If the discarded history had removed nodes, those exit after one of its disks has returned. No data is lost.

## Cause

`GenerationRegistry` stores a peer's exclusions at the handshake, before any history is compared.

## Fix

After a [declared rollback](../decisions/declared-rollback.md), the histories differ in their forced restarts. The greeting lists those, and a node
takes only the cluster file's exclusions from a peer that lacks one of its own. A writer or an empty node starts without any, so it
discards what it has learned from such peers once it hears of a forced restart.

Requiring equal lists was rejected without code, because a removed node that has missed a forced restart would not learn of its removal.

## Still open

Without the declaration, the discarded disk looks like the only node that has heard of the removal. The manual gives the remedy.

Two further options were rejected without code. If a node sent its stored exclusions only once its logs had restarted, a cold start would lose the check that keeps
removed disks from reviving an old membership. If a node with a quorum ignored the removal of a current replica, every node that starts beside that disk would still learn it.

## Test

`tests/regressions/discarded_disk_excludes_nodes_after_declaration.py` and `GenerationRegistryTest`.
`tests/known_issues/discarded_disk_excludes_nodes.py` omits the declaration.
