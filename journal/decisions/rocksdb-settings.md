# RocksDB settings

The page store receives one sorted batch of merge operands every few seconds. The storage node's
own log makes them durable before that, so RocksDB needs no WAL.

## Measurement

60 batches with 963 MB in all: each up to 60,000 operands of 60 to 560 bytes, on one million keys
with a cubic skew. Compaction finished after each batch. Then 20,000 uniform reads, from the
operating system's cache. The five variants ran at the same time, three times, on a busy machine.

| Variant | Write, ms per batch | CPU, s | Written, MB | Final size, MB | Read, µs |
|---|---|---|---|---|---|
| **Ingestion, universal, trigger 8, LZ4** | 95, 131, 170 | 19.3, 19.8, 20.4 | 1713 | 491 | 41, 55, 65 |
| Memtable and flush instead of ingestion | 216, 282, 374 | 25.5, 26.2, 26.5 | 1722 | 492 | 37, 71, 39 |
| Trigger 4 | 97, 142, 142 | 23.8, 25.8, 24.8 | 2051 | 504 | 46, 89, 51 |
| Leveled compaction | 98, 131, 164 | 18.3, 19.8, 19.4 | 1655 | 502 | 48, 61, 52 |
| No compression | 70, 79, 134 | 13.4, 15.1, 15.4 | 3267 | 941 | 37, 40, 48 |

Ingestion halves the time of a write and saves a quarter of the CPU. LZ4 halves the bytes written
and stored for a third more CPU.

Universal compaction was expected to write less than leveled, and at this size it does not. It
was kept because leveled write amplification should grow much faster with the number of levels.

## Compaction at 6 and 12 GB per node

The replicas of a segment receive the same input, so different settings ran side by side in one bulk
load, on nodes of 2 cores. Bytes written include the WAL, which differs between the two groups. Disk
use was sampled every 20 s. The load was stopped at 5.8 GB per node.

| Group | Compaction | Written, GB | CPU off the loop, s | Largest fall in disk use |
|---|---|---|---|---|
| 1 | Leveled, dynamic level sizes | 68, 67 | 300, 274 | 1.04, 1.02 times |
| 1 | **Universal, incremental, 50% size amplification** | 44, 42, 44 | 187, 153, 183 | 1.15, 1.19, 1.10 |
| 2 | The same | 30 | 210 | 1.20 |
| 2 | Universal, 100% size amplification, as before | 25, 25 | 153, 141 | 1.68, 1.78 |

Leveled writes half as much again as universal at this size. Plain universal keeps the old and the new
copy of everything during a full compaction: 12.5 GB of data would not have fit the 24 GB disks.
Incremental compaction costs a fifth more writes and was chosen. In the complete load a node wrote
86 to 90 GB for 12.9 GB of files, and the largest sample of its disk use was 1.11 times the final size.

It does not bound every compaction. RocksDB still merges all runs when they are of similar size, and
a node with 0.8 GB was once sampled at 1.3 GB.

Leveled compaction later replaced it, because of [two bugs](rocksdb-audit.md) in universal compaction.

## Full disks

- Debian builds RocksDB with assertions. After one failed write to its own `LOG` file, the next log
  line aborted the process. A test with `RLIMIT_FSIZE` found this. RocksDB now logs through spdlog.
- Ingestion bypasses write stalls, so the store waits for compaction at 32 level-0 files. On a full
  100 MB tmpfs that wait never ended, because RocksDB retries a compaction that does not fit every
  second. The wait now fails when the background error count rises. In six rounds of filling the
  tmpfs and freeing space, reads kept working and the next 25 writes all succeeded.
- A failed manifest write leaves the database read-only. The store reopens it at the next write
  whose batch file has fit on the disk.
