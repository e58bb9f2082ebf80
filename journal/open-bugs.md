# Open bugs

Independent model testers found the bugs of these scripts in `tests/known_issues`. Each script's docstring has the symptom and the trigger, and
the [known issues](../README.md#known-issues) group them in the same way. No fix has been attempted, unless a file in [`bugs/`](bugs) names the script.

- `undeclared_rollback_revives_discarded_commit.py`
- `lost_newest_wal_files_hide_commit.py`
- `salvage_repeats_sequence_value.py`
- `dump_loses_rows_with_regprocedure.py`
- `upgrade_keeps_faulty_definitions.py`
- `dump_changes_overload_of_old_view.py`, `restored_null_default_makes_call_ambiguous.py`, `row_between_other_composite_fails.py`
- `upgrade_changes_existing_slots.py`
- `read_committed_readers_see_opposite_orders.py`
- `shared_lock_passes_waiting_update.py`
- `waiting_cursor_with_side_effect_starts_late.py`
- `waiter_sees_named_locks_of_ended_holder.py`
- `computed_sequence_position_repeats_values.py`
- `simultaneous_serial_inserts_stall_with_small_cache.py`
- `page_copy_fills_disk.py`
- `deadlock_searches_stall_long_row_queue.py`
- `polling_loop_never_sees_commit.py`
- `replayed_block_fails_at_unrelated_query.py`
- `sequence_key_makes_waiting_session_optimistic.py`
- `serializable_retry_loses_during_lock_wait.py`
- `remote_apply_fails_unrelated_transactions.py`, `setval_fails_unrelated_transactions.py`, `slot_creation_fails_unrelated_transactions.py`
- `slot_creation_after_read_fails_its_block.py`
- `scan_fails_after_advisory_lock.py`, `cancelled_index_build_fails_its_repetition.py`
- `compaction_fails_schema_changing_delete.py`, `membership_change_fails_running_load.py`, `large_delete_loses_on_marker_leaf.py`, `large_delete_validates_last_leaf_of_other_shard.py`
- `sequence_cursor_fails_after_concurrent_update.py`, `imported_snapshot_with_transaction_id_gets_conflict.py`, `small_sender_fails_notifying_block.py`
- `shared_lock_of_other_row_fails_clock_reader.py`
- `savepoint_makes_small_load_exceed_limits.py`
- `psycopg_conflict_has_no_sqlstate.py`
- `small_client_differences.py`
- `many_empty_leaves_are_never_merged.py`
