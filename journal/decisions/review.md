# An independent review

## Problem

Between c63bd85 and this entry, I/O threads, shared cells, pending-commit snapshots, spilling, online
index builds and membership change arrived together, and several fault tests changed with them. A
reviewer who had written none of it read the changes, and tested each suspicion before changing code.

## Faults found

| Fault | Shown by | Fix |
|---|---|---|
| A spill is awaited late, possibly after a savepoint. If it had failed, a rollback to the savepoint cleared the error, and reads then succeeded without the lost pages. The commit did fail | `RollbackToASavepointDoesNotHideAnEarlierSpillThatFailed` | Reading a spilled page fails once any is lost |
| A page copy never ended if each reply took more than 500 ms, because a repeated request had a new nonce | `CopyEndsThoughEveryReplyComesAfterTheTimeout` | A repetition keeps the nonce, and the timeout follows the previous delay |
| A local cluster could not reuse a writer's name in another zone | `replace_writers` | `remove-node` deletes the directory |
| A repair did not check free space, so it could fill the zone's other nodes | Reading the code only | `disk_reserve_mb`. With a reserve above the free space, no move started |

Two more were fixed after the review: `ntile` with a NULL argument in a partition's first row, and a
cascading foreign key on a generated column. One stays, as a documented difference: a prepared
statement reads a date literal again after any schema change.

## Suspicions that were wrong

| Suspicion | Test | Result |
|---|---|---|
| A race when a socket changes threads | TSan and ASan with TLS and a random I/O plan every 20 ms, under the promise check with kills and moves | No report |
| Sorted keys and hashed keys disagree on equality, so that spilling changes a result | 361 statements over 19 columns with `work_mem = 64kB` against PostgreSQL: `-0`, `NaN`, scales, intervals, padding, `jsonb`, enums | No difference |
| The new index conditions lose rows | 11 runs of 1,320 random prepared statements on random indexes, with NULL parameters and time zone transitions | One difference, in the hour that a transition skips. PostgreSQL's index scan caused it: with index scans off, it agreed |
| Streaming windows overwrite the slots of their input | 4 runs of 500 random window queries over joins, aggregates and other windows | No difference |
| A spilled join that streams loses an order that the plan relies on | 3 runs of 300 random joins under sorts, groups and windows | No difference |
| An online index build misses a change between its load and its repair | 24 builds of five kinds while two or three writers changed keys, each compared with the table | No difference |

## Changes to existing fault tests

| Change | As strict as before? |
|---|---|
| The simulator's stall bound excludes only pauses, page fetches and spills, not all time inside a transaction | Stricter. The later exception for spills is narrower than the original one, though it excuses every executing client while any writer allocates pages |
| In 35% of the seeds with all faults, membership changes, and the budget is two lost nodes plus the next promotion | The limit is the documented one. But these seeds replace others, so a sweep needs about 1.5 times as many seeds for the same number with three lost disks |
| In those seeds, the cluster recovers and settles before the check that survivors make progress | Weaker for them: none checks progress with two nodes down directly after the faults. M7 promises no more. The other seeds are unchanged |
| New final checks: leaked pages, balance, erased segments, one membership per version, watched entries | Stricter |
| `run_mutations.py` stops at the first failure, and allows a test 300 s instead of 120 s | Equal. A timeout counts as a detection, so the longer one is stricter |
| The mutations of W5, V2, V5, V6, L2, L3, R1, R2, T1 and T2 were rewritten for the new code | Each removes the same clause. None was dropped. The 15 mutations of these rules, V5 and L3 aside, were run again and all were detected |
| `EntriesAppliedAfterAGapDoNotCountAsCheckpoints` checked the size of the log instead of the data after a loss | Different, not stricter. It now checks both |
| `MissedCommitTest` stalls the checkpoints | Stricter: they had masked the rule |
| `LargeTransactionTest` waits for a large entry instead of any, with incompressible rows | Equal: the first entry is now a registration |
| `EarlySpillTest`, `LogTest`, `VotingFenceTest` | Same assertions on new types |
| `SendThreadTest` became `TcpStreamTest` | All five tests remain |
| `OnlineIndexTest` needs 6 commits instead of 7; the rewrite test adds a column instead of dropping the key | The count only shows that the build had several steps. The rewrite hits three stages, but no longer changed the row keys, so that case is a test again |
| `ContentionSplitTest` | Tests a new policy, so not comparable |

## Last run

At 757c9da, one round of each of the 31 scenarios of the promise check passed, with 3 writers and
300 freight transactions per second. Two rounds of each had passed ten minutes earlier.

# The second review

After release 3563e5c came a restart without a grace period, the handover, page repair, row placement,
current writes and the writer's threads. The reviewer had written none of them.

## Faults found

| Fault | Shown by | Fix |
|---|---|---|
| Placement skipped the vote on a key that the transaction writes, because the write votes. But a key that was inserted and erased again changes no leaf. A rival's insert that the writer had not received yet did not conflict, even under `SERIALIZABLE` | `KeyThatWasInsertedAndErasedConflictsWithAnUnseenInsert` | Such a key locks its leaf |

These were examined by reading only, without a finding: a lock-free read that sees part of an attempt
while it commits or aborts; a sharded index entry that changes its shard under a replayed
transaction whose row ends up unchanged; an update to an equal value used as a lock; and a handover
reply from an earlier process of the retired node.

## Changes to existing fault tests

| Change | As strict as before? |
|---|---|
| `FaultBudget` no longer counts unreachable nodes, and allows three lost disks in seeds that move replicas. Restart messages can be blocked too | Stricter. A retired node stays lost until it is released, as M8 says |
| Those seeds check the survivors' progress without first letting the membership settle | Stricter; it closes the gap that the first review noted |
| That check first waits, at most 2 s, for three active replicas of each log among the survivors | Weaker by exactly the availability that R4 gave up |
| `corrupt_store_key` moved to the store faults, and a damaged store now loses values instead of being discarded | Stricter |
| `ColdStartWaitsForTheOnlyReplicaThatWasNotRolledBack` moved to `RestartTest` | Stricter: the replica stays away far beyond the old grace period |
| `WipedReplicasDoNotReplaceUnreachableHolders` restarts both holders instead of one | R4 requires it. **Tightened:** it also checks that one is not enough |
| `RestartingReplicasStopAskingAPeerThatHasGoneDown` restarts two replicas instead of three | Weaker: three other peers could finish the restart before the source had answered. **Tightened:** one of them is silent until the crash, and the test asserts that the replica is still waiting |
| `PromotedLogReplicaTakesNoPartWithOnlyThreePeers` also drops the retired node's replies | Equal. That is the case in which M3 still needs four peers; `HandoverTest` covers the other |
| `NodeThatSkipsItsOwnReplacementTakesOverAgain` expects start count 2 | Equal: still one exact incarnation |
| `PeersKeepTheirVersionThroughAPowerLoss` keeps the new node up during the restart | Equal: its membership notices are dropped, so the version can still come only from the WALs |
| The M6 tests erase the version directory and drop comparisons | Stricter: the repair would have masked the rule |
| `ContentionSplitScenario` sets `requires_current_data` | Same assertions, on the path that SQL takes. Random seeds still take the other in 30% of transactions |
| `VerifyNamesAReplicaThatDiffers` became `ReplicaWithOtherContentsIsReported` | Same assertions and one more. It alters a page instead of adding one, which is harder to see |
| `DamageThatNobodyReadsIsFoundAndRepaired` waits for another log line | Equal |
| Two `RocksDbStoreTest` cases about discarding a store became eight about salvaging it | Stricter: each lost key must be reported |
| `TlsRequiresCertificateFromTheSameAuthority` moved to `TlsNetworkTest` | The same three assertions. The foreign certificate has an accepted name, so only its authority can fail it |
| `BuildThatLosesItsWriterIsUnusedAndCanBeRepeated` expects `08007` instead of `57P03` | Equal, and right: `57P03` promises that nothing is left |
| `TransactionalScanConflictsWithConcurrentInsert` lost three statements, which now commit | `SchemaProposalTest` checks each with a harmless and a violating write |
| `UnchosenEntriesAreReadAllTogetherOrNotAtAll` now expects a byte limit | The model shows that clause to be redundant, and L5 keeps its mutation |
| C1 exempts an attempt that alters the tree itself | Safe only because every such SQL transaction also writes the catalog header. No test said so. **Added:** `WriteBesideOwnSchemaChangeLosesToAnotherSchemaChange`. `schema_change.pml` has one change, so it does not cover the exemption |
| 17 mutations were rewritten, and two replaced ("has no grace period", "answers restart requests before its takeover") | Each removes the same clause or its successor |
| Model: `R4_GRACE` became `R4_ALL_PEERS`, and `M4_RECOVERY` became `M8`. Cases with two restarts no longer reach a cold start | Equal. A cold start now needs more restarts, which new cases have |
| Model: `R4_NON_EMPTY`, `R4_RETIRED` and `M3_EMPTY` are gone | Sound: with all six replies, counting intact disks only refuses, and matters only beyond the limit. The simulator keeps the mutations for that |
| Model: `loss_during_cold_start` and `R4_WINDOW` are gone, and `M3_ADOPTION` is listed as redundant | **Weaker, and left so.** No model case restarts a replica during another's R4 exchange. The model's README says so, and the mutations "does not repeat the exchange" and "keeps the replies of an earlier version" cover both clauses in the simulator |
| The final checks first wait up to 5 s until every observed entry's dependencies are observed as chosen | Equal. The oracle is unchanged, and a dependency that is never chosen is a new violation |
| `NodeWhoseCheckpointIsAheadOfTheLogsNeverVotes` went with its mechanism | Stricter: E1 stops the restart itself, which `WalsBehindTheirPageStoresAreRefused` and two mutations check |
| `LeavesAreMergedOnlyWhenNoLongerWritten` deletes in one round instead of deleting and inserting in ten | Equal. The row buffer turns that pair into an update. The last assertion still proves that the leaves were candidates |
| `FaultBudget` keeps a lost node lost until its promotion is complete | Fewer losses in some seeds, but it is the documented limit |
| A lost WAL counts as the explanation of a refusal | Equal: `cluster status` reports it |
| The SQL seeds' children refer to the parent's id as well as its code, after a seed had failed | Weaker in one case: a parent that is deleted and inserted again under the same key no longer fails a concurrent child. PostgreSQL allows that result too, if both commit before the child's check. The promise check's constraint load keeps a key that is reused |
| Beyond the limit, a witness that lacks a segment keeps its checkpoint undamaged | Equal: the promise needs evidence on some node, and those seeds had destroyed all of it |
| `NeitherSideCommitsOnThatVote` sets `max_retries = 0` | Equal for F1. A loser now votes again by default, and a new test requires exactly one winner then |
| `RepairContinuesIfBothNodesHaveFailed` became `RepairOfTwoFailedNodesWaitsForTheOperator` | Stricter on safety, and it keeps the final assertion. The automatic repair was given up on purpose |
| In a lasting partition, a writer gets its links to a promoted node back if the promotion took its quorum within the first second | Weaker for that second, in which the planner cannot know of the links. It restores only the promise's premise, and the 5 s bound stays |
| The page oracle also takes a writer's oldest snapshot from its holds | Equal: a hold announces the same snapshot as a heartbeat |
| `ErasedSegmentIsNotOfferedAsACopy` waits 2 ms instead of 1 µs before the retirement | Stricter: the request now has time to arrive under the old membership |

# The third review

After 388654f came run-time plan choices, the partitioned hash join, rebasing, deferred index writes,
waits on contended tables, schemas and restores by time. The reviewer had written none of them.

## Checks

None found a wrong answer, a crash or a lost write. They ran once on a local cluster, without faults.

| Area | Check |
|---|---|
| Plan choices and joins | About 15,000 random queries and updates on tables of up to 20,000 rows, with `work_mem` from 64 kB, against PostgreSQL 15. They had outer joins, orders, limits, row locks, updates of the scanned index, and keys of mixed types |
| Templates | Over 100 expressions, each with four sets of literals, compared in values and result types |
| `numeric`, `LIKE`, JSON | 12,000, 24,000 and 18,000 random pairs of operands |
| Schemas | Prepared and cached statements across changes of `search_path`, rollbacks and `REVOKE`. A `regclass` value and the size functions need no `USAGE`, which the manual now says |
| Rebasing, deferred writes, restarted statements | 20 clients on two writers of four threads, about 107,000 transactions. Sums, counters, and the row counts of tables and indexes agreed |
| Restore by time | One restore under that load. Its counter lay between the values read just before and after the requested time |

`ContendedStatement` relies on one schema version having one `Catalog` object. Otherwise
`replace_snapshot` would discard the replay log, and the restart would replay nothing. `CatalogCache`
ensures that unless it holds 64 versions newer than a snapshot that has just been taken.

## Changes to existing fault tests

| Change | As strict as before? |
|---|---|
| The M6 mutations for page reads and for copies became one, of their shared guard | Weaker: a test of either would detect it. **Tightened:** each call is mutated again, and each `ErasureTest` case fails under its own mutation |
| The mutations of W12 and S4 were rewritten, and one moved with the split of `runner.cc` | Equal: each removes the same clause |
| `RowsWrittenTogetherStayOnOneLeaf` gives each client its own value | Stricter: exactly one winner per round, instead of at most two. With equal values, a retry changed only one row, which is not the case that the test names |
| Odd SQL seeds treat every table as contended | The same faults and checks, on more code. Only half of a sweep's seeds now run with the default threshold |
| The SQL seeds take a `SqlWorkload` | Equal: the same programs, weights, allowed errors and final checks. Only the lock workload disconnects after an error |
| `ForcedRestartTest` draws an id for each restart, and `ForcedRestartListKeepsItsStoredBytes` has that id | Equal. No release has written that record |
| `OneVersionIn256NeedsANewImage` passes single versions | Equal for the predicate. The loop over a checkpoint's revisions moved to `page_database.cc` and has no direct test; it affects only speed |
| `WritesResumeWhenSpaceReturns` shares its file size limit with a new test | Equal: the same limit and assertions |

The other changes in `tests/simulation`, `tests/cluster` and `tests/storage` only add cases or
assertions. The model is unchanged.

## Arrival times in the promise check

`19f3877` was read by someone who did not write it. It is stricter: a result of an interactive transaction
is compared with its own arrival time, which is never later than the transaction's end. The one-winner
check uses the same time as before, under another name.
