# How the WAL reaches the disk

A commit waits for a durable WAL write, so its latency is a large part of the commit's.

## Measurement

Six threads, standing for six storage nodes on one machine, each made 1,000 durable 16 KiB writes
to a file of its own: ext4 on a virtio disk with a write-back cache and no FUA. The modes ran in
turn, three times, while other builds used the machine. Microseconds per write:

| Mode | Mean of each run | p99 of each run |
|---|---|---|
| Append, buffered, `fdatasync` | 1079, 742, 1011 | 1890, 1225, 1637 |
| Append, `O_DIRECT`, `fdatasync` | 1009, 796, 1029 | 1705, 1363, 1751 |
| Append, `O_DIRECT` and `O_DSYNC` | 1039, 770, 1008 | 1813, 1372, 1771 |
| After `fallocate`, `O_DIRECT` and `O_DSYNC` | 1034, 682, 906 | 1972, 1284, 1733 |
| Overwrite, buffered, `fdatasync` | 533, 375, 559 | 958, 634, 1026 |
| Overwrite, `O_DIRECT`, `fdatasync` | 439, 431, 539 | 842, 781, 958 |
| Overwrite, `O_DIRECT` and `O_DSYNC` | 331, 436, 538 | 638, 766, 958 |
| Append padded with zeros to 1 MiB, `O_DIRECT` and `O_DSYNC` | 363, 482, 556 | 1374, 2010, 2013 |
| Append padded with zeros to 256 KiB, `O_DIRECT` and `O_DSYNC` | 382, 643, 609 | 995, 1649, 1572 |

## Decision

The expected question, `O_DSYNC` or `fdatasync`, makes no difference beyond the noise. Whether a
write changes file system metadata does: overwriting takes half as long as appending. `fallocate`
does not help, because converting an unwritten extent is a metadata change too.

`FileDisk` uses `O_DIRECT` and `O_DSYNC`, which is one system call and keeps the WAL out of the page
cache. It pads an extending write with zeros to 256 KiB. That has a slightly worse mean than 1 MiB,
but a p99 close to that of appending. The WAL reuses its files, so a node that has run for a while
only overwrites.
