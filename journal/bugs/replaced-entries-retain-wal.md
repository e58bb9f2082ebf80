# The unchosen entries of a dead writer retain every later WAL file

## Found by

A developer, from reading the code.

## Symptom

If a writer died with several entries on few replicas, and stayed down, the WAL of such a replica could grow
without limit.

## Cause

A file is released once each log has dropped the index at which it ended when the file was full. The close
marker made the log shorter than that for good.

## Fix

Those indexes fall when a log gets shorter.

## Cost

None.

## Test

`PipelinedWalLimitTest.ReplacedEntriesOfADeadWriterRetainNoFile`.
