# ADMIN-19: `add-node` with an old cluster file stopped all writes

## Found by

An independent model tester, report `operations`.

## Symptom

The running nodes refused three storage nodes as removed.

## Cause

The command published the file's nodes without comparing them with the cluster's.

## Fix

`add-node`, `remove-node` and `move-node` refuse a file that lacks a storage member, or an addition, removal or
generation that a running node knows.

The first version also required every writer. A tester found that it then refused the newest file after a
rollback past a writer's removal (`tests/regressions/rollback_past_writer_removal_blocks_commands.py`).

## Cost

None.

## Test

`tests/regressions/add_node_with_old_cluster_file_stops_writes.py`.
