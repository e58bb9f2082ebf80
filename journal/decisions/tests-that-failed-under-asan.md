# Four cluster tests failed in one run under ASan

## Found by

A CI run. The release build passed the same tests.

## Causes and fixes

| Test | Cause | Fix |
|---|---|---|
| `ConflictTest.OneWriterOfARowCommits*` | A bug of the writer | [The message names the winner](../bugs/conflict-error-names-own-writer.md) |
| `BackupTest.BackupUnderLoad*` | A bug of the restore, during a stall | [It repeats transient errors](../bugs/restore-ends-at-transient-error.md) |
| `ClusterCommandsTest.PortInUse*` | Probably the test: `kill_node` waited for the lock file, which Linux releases before the ports. A small program showed that order in 299 of 300 kills; the test passed 243 repetitions | `kill_node` waits for the process |
| `RepositoryTest.FollowsMembership*` | Probably a stall: a writer without a quorum closes its port. The test failed so when the nodes were paused | Only the change below. Repeating the connection was tried and undone, because a reviewer found the tests less strict |

Twice, a stall coincided with `BackupValuesTest.RestoresValuesWithLongTextForms`. That test and two of `OverloadTest`
now run alone. No limit, workload or seed has changed.
