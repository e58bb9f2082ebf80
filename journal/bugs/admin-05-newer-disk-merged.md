# ADMIN-5: A newer disk was merged into a rolled-back cluster

## Found by

An independent model tester, report `recovery`.

## Symptom

After a return to copies of every disk, one original disk at a full restart mixed both histories on all six
replicas.

## Cause

Logs were compared by position. Two histories that continue the same copies use the same epochs and indexes.

## Fix

Rule E4. Each epoch has a random id in the high bits of its attempt sequences, so entries, commit notices and
checkpoints carry it in their existing formats. Replicas keep the ids and index ranges of 16,384 epochs. Restart
messages and the membership notices of a restarting node carry those of all its logs, and are dropped on a
conflict in any: a check per log would still copy a log that only the other history had continued. A node
serves no entries or pages before such a comparison.

The first version kept 256 epochs, which a writer that restarts in a loop passes in minutes. Histories are now
compared by binary search, so the bound is only the size of a WAL record. A disk that ends before the retained epochs
conflicts. It does not halt the other nodes, as a proven conflict does: it may be an intact disk that was down
while a writer restarted in a loop. Leaving its `sync_logs` requests unanswered was not enough: after a commit notice, the
node fetched the newer entries, passed the next comparison and served its foreign pages (`ForgottenEpochsTest`).

The first ids had 16 bits, because more would leave an epoch too few sequences, so two were equal in 1 of 65,534 cases.
A low-water mark now has 48 further bits. LEB128 does not depend on an integer's width, so the records of earlier releases decode
unchanged. Rejected were a new header field, which needs a second version of every stored record, and sequences
of 128 bits, which enlarge every vote. The membership of a disk that
shares no log with its peer is not recognized.

## Cost

Wire protocol 3, so the upgrade needs a full stop. One new WAL record, which like each log copy grows by about
12 bytes per epoch. An attempt sequence takes up to 10
bytes instead of about 3. The effect on throughput is unmeasured.

## Test

`RestartedHistoryTest.ColdStartChangesNoIntactDisk` and `ForeignDiskTest`. The simulator found no false
conflict in 4,000 seeds. `LogHistoryTest` covers the limits.
