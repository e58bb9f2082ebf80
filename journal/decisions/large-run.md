# Loading and serving 200 GB, and what 2 TB needs

Status: in progress.

## Questions

One machine has held 1.3 GB of the application mix, with every file in the OS cache and no network. It cannot answer these:

1. How fast do 16 writers load 200 GB, and what limits them? Would 2 TB load within an hour?
2. What rate and p99 do six writers reach when most leaves are uncached, also through the loss of a writer and of a zone?
3. How long do an index build, a backup, a restore and a check take?
4. With over 5 GB per storage node, do commits continue through a long outage of a zone, and how fast is a repair?
5. Do 240 storage nodes, which 2 TB needs on disks of 32 GiB, cost more per byte or per commit than 30?

The smallest cluster for the first four has 30 storage nodes, because of its disks. The fifth needs only minutes of a large one.
