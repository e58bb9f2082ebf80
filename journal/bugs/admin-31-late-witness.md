# ADMIN-31: Late evidence of lost commits was missed

## Found by

An independent model tester, report `operations`.

## Symptom

After a rollback of all disks, a newer disk rejoined once the logs had grown past it.

## Cause

Both histories had the same epochs, and only positions were compared.

## Fix

The epoch ids of ADMIN-5. `sync_logs` requests carry those of the last received entries, and an active replica
that finds a conflict halts the cluster (E2).

Evidence that is over 16,384 epochs old is still missed, and so is a conflict between two epochs of earlier
releases.

## Cost

About 150 bytes in one `sync_logs` request every 50 ms.

## Test

`RestartedHistoryTest.RunningClusterReportsTheLoss`.
