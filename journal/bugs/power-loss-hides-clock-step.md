# A power loss hides a step of the clocks

**Symptom.** Every node lost power, and the clocks were set back by 25 s before the start. A restore to a time just before the
power loss included a commit from after it, and exited with 0.

**Cause.** The first writer logs a step from the time in the storage nodes' `writer-time` files. Those were never synced, so the
logged step began up to 35 s too early, and the restore time seemed to occur only once.

**Fix.** The file is written with `O_DSYNC`. A stalled disk can still leave it outdated, so when both a storage node's and the
writer's clock are over 10 s behind it, the logged step starts 35 s later. A restore to those 35 s is reported as ambiguous.

**Rejected.** A bound that is stored ahead of time: after a quick restart, writers would follow it and run ahead for many minutes (B8).

Test: `tests/regressions/restore_misses_clock_step_after_power_loss.py`.
