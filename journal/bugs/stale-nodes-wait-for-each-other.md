# Two nodes that returned after a partial repair waited for each other

## Found by

An independent model tester, report `salvage-evidence-fixes`.

## Symptom

Two nodes of a zone were unreachable, and the repair replaced each in some groups. Three other disks were then lost, and the two
returned. Every group had three intact replicas, but the two stayed at their membership, and no read or write succeeded again.

## Cause

A regression of [counting only intact disks as holders](salvage-erases-replaced-survivors.md). Each node needed three holders
of the groups that it had left (E6). The third intact replica was the other node, which did not count before it had adopted the
membership itself. The emptied nodes no longer counted, and could not recover without the two.

## Fix

For the release of a node's own replica, one of the three may be a replica of the later membership whose node, at any version, has
reported an intact disk and the same assignment within 1 s. Such reports are not passed on. A storage node that defers an adoption
requests the notices of its peers.

Counting two such peers failed `CopiesThatWouldGainReplicasDoNotConfirmOneDisk`: one disk of a discarded history then sufficed.

## Cost

- One request to each storage node every 200 ms while an adoption is deferred. No message format changes.
- Copies that have not continued can follow two disks of a discarded history instead of three, if a copy keeps its replica there.

## Still open

From reading the code, not reproduced: three or more nodes that stopped at different versions can still wait for each other, if a
group's only intact replicas are two of them and one current node.

## Test

`StaleNodesTest`
