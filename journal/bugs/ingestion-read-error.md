# One failed read on one storage node loses acknowledged commits

## Found by

An independent model tester, report `platform`.

## Symptom

After one `EIO` during a checkpoint, 8,355 to 38,955 of 200,000 rows lost an update, on all six
replicas.

## Cause

RocksDB 7.8.3 reads the first and last block of a file to learn its key range. If the first read
fails, it ingests the file with an empty range and reports success. The pages and their version
directory were both in that file, so nothing noticed. The replica served old versions, and votes
accepted writes on them.

## Fix

RocksDB reads the batch from one copy in memory, whose checksums it verifies first. A failure fails
the checkpoint, which is then repeated. This also avoids RocksDB's assertion after a failed read of
the last block.

Rejected: comparing the key range after the ingestion. The file is then already in the manifest, and
a crash or compaction could hide it.

## Cost

Each checkpoint is read and checksummed once more, and is in memory once more while it is ingested.
Not measured by itself.

## Test

`tests/regressions/ingestion_read_error_loses_commit.py`.
