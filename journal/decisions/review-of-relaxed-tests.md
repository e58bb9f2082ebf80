# Review of the fault tests that were relaxed before commit `9e4685c`

An independent model tester, report `recorded`, listed these changes. The reviewer had written none of them.

| | Change | Check | Verdict |
|---|---|---|---|
| T2 | In a lasting partition, a writer gets its links to a promoted node back if the promotion took its quorum in the first second | 700 seeds also pass without the exception. That says little: 1 seed of 72,000 had needed it | **Kept.** A link can fail while the promotion commits, and a sole writer that has lost its quorum cannot commit a reversal, so no planner passes the old check in every seed. The exception does not cover repairs after that second, where the system was wrong: [fixed](../bugs/lead-09-repair-breaks-writer-quorum.md) |
| T3 | The model has no case in which a replica restarts during another's R4 exchange | Without the repeated exchange, `RestartTest.RepliesFromDifferentTimesDoNotAddUp` fails | **Weaker, and kept.** The code is tested, but no exhaustive search covers the rule |
| T4 | Beyond the limit, a witness that lacks a segment keeps its checkpoint undamaged | Read | **Kept.** With that checkpoint damaged, no node has evidence, and DUR3 promises nothing |
| T5 | The page oracle counts holds as releases | Read | **Kept.** A hold states the writer's oldest snapshot, as a heartbeat does. The oracle united all writers' releases before the change too, so only scripted tests check each writer |
| T6 | The progress check waits up to 2 s for three active replicas, `FaultBudget` injects fewer losses, and busy time of up to 300 s does not count | Read | **Kept.** The first two are the limits of R4 and M8. `check_recovery` first demands a commit within 5 s with no such exclusion. A finite livelock on contended rows would still pass |
| T7 | "One winner" exempts replayed losers | Read | **Kept.** It exempts only a replayed last append whose result the client had not seen, and which the rival's snapshot lacks. TXN6 permits exactly that |
| T8 | `ChildrenLockTheParentUntilTheConstraintIsPropagated` fails one commit instead of forcing 101 conflicts | The old form passes, in 66 s. In its first 20 conflicts, the loser waited under 1 ms each time, and the rival from 0 to 120 s | **Kept.** The commit message was wrong: no loser waits for its own turn. The hook runs the rival inside the loser's execution, so the rival waits for the whole turn, and the next turn is twice as long. The assertions are unchanged |
| T9 | The F2 script gained a read | It fails if spilled pages are read after the epoch | **Kept.** Stricter |
| T10 | A rate below `--min-freight-rate` no longer failed a scenario | Read | **Restored,** with the wait of 1 minute. The failure now follows the check of the history. The recorded high-rate runs had 10 of 456 rounds below that rate |
| T11 | The freight load stopped before the final reads | Read | **Restored.** The reported rate still covers only the rounds of faults |
| T11 | ThreadSanitizer suppresses Abseil's time zone loader and `librocksdb.so` | Read | **Kept,** because neither is instrumented. The second also hides a race in code that RocksDB calls, such as the merge operator |

## Changes from commit `a0a474ba` to `3e8a462c`

Another reviewer, who had written none of them, read each change of an existing test. No C++ test was run for this review.

| Change | Verdict |
|---|---|
| The schedule checker also searches with one write of PostgreSQL paused after its snapshot (`427d6acd`) | **Kept.** It accepts more, but PostgreSQL itself still produces every accepted result, and any scheduler can cause that pause. The order of acknowledged commits still binds, and the new limit of 2,000 orders can only reject |
| The checker's exemptions, and `40001` at the simulator's `ROLLBACK` | **Stricter.** Each now needs a table lock, a schema change or a new `CHECK`, and the exemption of volatile queries is gone. The remaining one, for undone steps at a kept snapshot, is unchanged in kind |
| `waiting_cursor_with_writing_condition_starts_late.py` accepts `40001` | **Weaker, and restored** as the expected failure `waiting_cursor_with_writing_condition_gets_conflict.py`. The fetch does get that error, and release 0.4.0 does not. The control no longer accepts it |
| `salvage_repeats_sequence_value.py` calls `setval` for short sequences | **Kept.** The expected values are the same. The refusal is the [cost of a fix](../bugs/salvage-repeats-value-of-short-sequence.md), and has its own test, as has the backup without a writer |
| `migration_waits_for_own_ordering_freeze.py` lets three of six migrations take 1 s | **Kept.** It was added in that form, and tolerates a busy machine. The slowest of 24 took 0.1 s. It misses a wait that affects at most half, and was not run on a build with the bug |
| `retry_loses_during_long_lock_wait.py` shares its code | **Kept.** It has the same 3 s and four attempts, and fails at `57eb3b44` |
| `dump_of_old_view_has_unknown_option.py` uses `to_json` | **Kept.** The old view is now the regression test `dump_of_old_view_has_needless_option.py` |
| The polling and waiter scripts, `staggered_copies_revive_aborted_commit.py`, and the scripts that moved to `tests/regressions` | **As strict or stricter.** They have more cases, a shorter timeout, or fewer skipped runs and accepted errors |
| `intermediate_membership_bypasses_holders.py` waits up to 40 s instead of 10 s for its moves | **Kept.** That is a precondition. The time of the kill and the check of the salvage are unchanged |
| `FunctionTest` omits the new operators of `regprocedure` | **Kept.** They need a catalog, and `routine_signatures.sql` covers their order |
| The mutation of W11 has another text | **Kept.** It changes the same condition |

## Two later changes

A reviewer who had written neither read both.

| Change | Verdict |
|---|---|
| `ReadCommittedScheduleTest` runs each step on a fiber (`9770116d`) | **Kept.** The seeds, schedules and checker are unchanged. A write that waited for a freeze aborted the test; it now advances the simulated time, and a wait with no pending timer still aborts. The test does not limit the duration of that wait, and no other session runs during it |
| `SequenceCacheTest.ReexecutionFailsOnlyIfARivalHasMovedBehindItsSetval` became `ReexecutionAfterRivalSetvalKeepsOnlyAReservedBlock` (`19aa53c1`) | **Kept.** Two cases of a plain `setval` now expect `40001` instead of success, which is the [cost of a fix](../bugs/reexecution-kept-range-of-overwritten-setval.md) for a repeated id. Each case still has exactly one accepted result, and the four old results now apply to the reservation of a block. The rival runs only from the hook, so the two errors among them show that the hook fires |
