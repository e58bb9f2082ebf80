# A participant of a forced restart fenced itself

## Found by

`replaced_entry_reports_false_loss.py`, repeated under load after it had failed once in the test suite.

## Symptom

`force-restart` failed with `the node's state has changed since the restart was planned`, and so did its repetitions. That took 5 of 24 runs, and 2 of 16 with 0.4.0.

## Cause

The command sends its plan to all participants at once. A slow one got the new restart from a fast one first, and fenced itself because it held
discarded entries. As a fenced node, it then refused the plan.

The failure in the suite had another cause, in the script: storage-7 sometimes checkpoints the entries that the salvage discards, and is then rightly fenced.
Of 24 runs, it was fenced in exactly the two in which its page files had changed.

A third failure, `no remaining replica of segment 0 has the pages`, was an error of the script too. It waited 4 s for a checkpoint of storage-4, which can take 4.5 s.
Without that wait, 4 of 4 runs failed so, and the refusal is right. The script now waits for the checkpoint's metric.

## Fix

A node accepts a plan if that plan's restart is the reason for its fence. The plan's check of the held entries still applies.
The script reports a missed trigger if the page files of storage-7 have changed and it is fenced. Any other failure to restart still fails it.

## Cost

None.

## Test

`RandomSalvageTest.ParticipantThatGetsThePlanLateErasesItsEntries`. Of 24 runs of the script under load, 3 had the race, and all passed.
