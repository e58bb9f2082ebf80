# Repeating a partly delivered `force-restart` fenced the five nodes that worked

## Found by

An independent model tester.

## Symptom

The plan had reached one node, and the other five had resumed commits. The repetition stopped the cluster, with all five `fenced`.

## Cause

The new plan extended the longest list of restarts. That ended in the undelivered one, which discarded the later commits.

## Fix

If the last restart has led to no entry and would fence a participant, the plan replaces it by one that discards nothing. Its
holders already accept such a replacement.

## Cost

None.

## Test

`tests/regressions/repeated_force_restart_fences_working_nodes.py`
