# The validation of reads after a write starves retries, and fails transactions needlessly

## Found by

Independent model testers, who tried to break [that change](../decisions/read-committed.md). Release 0.4.0 has only the first of these bugs.

## Symptoms, causes and fixes

| Script in `tests/regressions` | Symptom and cause | Fix |
|---|---|---|
| `empty_write_passes_reading_lock_holder.py` | A `DELETE` of no row started no validation, although its table lock makes `LOCK TABLE` wait | Every change of a permanent table counts as a lock |
| `first_write_validates_its_own_reads.py` | That fix also validated the reads of the first change, if `nextval` preceded it | Validation starts after that statement |
| `long_block_never_commits_on_hot_row.py` | A loser now fails before its commit, so no attempt showed its duration, and its reservation stayed at 1 s | An attempt whose reservation has expired counts in full, so each one doubles it |
| `pooled_retry_of_hot_read_never_commits.py` | A retry on another connection was recognized only by the keys of its first write, and a generated key is none | Without keys, the statement identifies it |
| `waiting_commit_fails_after_named_lock.py` | The sync point after a named lock also applied to the confirmed reads of the statement before it | The lock seals those reads |
| `replay_validates_reads_before_first_write.py` | Under replay, validation started at `nextval` | It starts where it does without replay |
| `read_only_block_gets_conflict.py` | The renaming of a sequence rewrote a default, which counted as a change of the table | Defaults are not compared |
| `own_setval_fails_migration.py`, with `DROP COLUMN` | The commit compared its own reads of the counter with the transaction's own `setval` | It compares only the reads that it does not validate. 900 random lone transactions then got no `40001`; 0.4.0 gives two |

## Cost

A client that waits for a session which its own reservation blocks now doubles that reservation with each retry, up to 2 minutes.
