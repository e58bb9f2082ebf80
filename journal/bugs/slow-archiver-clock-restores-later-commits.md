# A step back of the archiver's clock added later commits to a restore

## Found by

An independent model tester, report `restore-fixes`.

## Symptom

With the archiver 20 s behind, a restore by time reached the end of the archive, with exit code 0.

## Cause

A regression of [B10](restore-includes-slow-writers-later-commit.md), in no release. The step looked like a
forward one of the writers, so the true occurrence was dropped, and a merely possible one remained.

## Fix

An occurrence is replaced by a later one only if the commit times themselves go back. A write time
behind the complete time proves nothing.

## Cost

A restore just after a forward step of the writers' clocks can need `--occurrence`.

## Test

`ClockStepTest.StepOfTheArchiversClockAddsNoLaterCommit`.
