# Open bugs

Independent model testers found the bugs of these scripts in `tests/known_issues`. Each script's docstring has the symptom and the trigger, and
the [known issues](../README.md#known-issues) group them in the same way. No fix has been attempted, unless a file in [`bugs/`](bugs) names the script.

- `staggered_copies_revive_aborted_commit.py`
- `salvage_rollback_hides_changed_page.py`, `salvage_repeats_sequence_value.py`
- `three_salvaged_disks_impose_commits.py`
- `quarantine_deletes_last_intact_page.py`
- `writer_crash_hides_small_clock_step.py`
- `logical_restore_aborts_on_valid_rows.py`, `logical_restore_rejects_valid_definitions.py`, `logical_restore_ignores_database_search_path.py`, `dropped_public_schema_loses_publication_at_restore.py`, `dump_omits_only_of_partitioned_table.py`, `dump_enables_disabled_trigger_of_partition.py`, `type_change_adds_shard_option_to_dump.py`
- `function_read_after_row_lock_is_not_validated.py`
- `query_after_write_uses_sequence_of_swapped_table.py`
- `private_counter_reserves_block_of_other_session.py`
- `savepoint_keeps_setval_of_restarted_sequence.py`
- `view_flattens_composite_column.py`
- `domain_array_operand_ignores_type_modifier.py`
- `reader_passes_change_of_default.py`, `lock_holder_mixes_two_catalogs.py`
- `view_over_row_function_ignores_column_change.py`, `row_variable_keeps_old_columns.py`
- `old_definition_follows_migration.py`, `publication_differences.py`, `equal_key_update_omits_old_key.py`
- `replaced_process_misses_remote_apply.py`
- `shared_lock_passes_waiting_update.py`, `waiting_update_stores_earlier_sequence_value.py`, `undone_lock_passes_guard.py`
- `waiting_select_into_runs_function_for_all_rows.py`, `undone_execution_terminates_session.py`, `deferred_wait_ignores_routine_context.py`
- `waiting_cursor_with_side_effect_starts_late.py`
- `skip_locked_workers_both_skip_free_job.py`, `skip_locked_skips_row_of_ended_transaction.py`
- `replayed_block_reads_stale_copy.py`
- `new_role_rereads_prepared_literal.py`
- `record_syntax_differs.py`, `small_routine_differences.py`, `trigger_argument_subscripts_differ.py`, `plpgsql_variables_differ.py`, `small_client_differences.py`, `system_views_share_oids.py`
- `write_hangs_after_unknown_outcome_on_full_disks.py`, `writer_without_disk_quorum_accepts_clients.py`, `contended_write_waits_without_segment_quorum.py`, `waiting_write_hangs_without_segment_quorum.py`
- `slow_replica_prevents_closing_of_dead_writer.py`, `competing_elections_prolong_quorum_outage.py`
- `slow_writer_keeps_lock_of_closed_session.py`, `slow_first_writer_blocks_repair.py`, `slow_writer_blocks_all_waiting_sessions.py`
- `insert_after_load_walks_every_new_leaf.py`, `size_of_loaded_table_holds_all_new_pages.py`, `simultaneous_serial_inserts_stall_with_small_cache.py`
- `large_commits_keep_returned_nodes_behind.py`, `writer_never_catches_up_after_stream_gap.py`
- `resumed_process_disables_its_replacement.py`, `replaced_process_loses_snapshot.py`
- `writers_without_votes_block_healthy_writer.py`, `unregistered_epoch_blocks_schema_changes.py`
- `page_copy_fills_disk.py`, `membership_change_restarts_page_copy.py`, `node_restart_repeats_page_copy.py`
- `stalled_complete_replicas_block_gap_reads.py`, `stalled_disk_stalls_backup.py`, `hung_disk_without_writes_is_up.py`
- `row_waiters_deadlock_in_partial_partition.py`, `deadlock_is_missed_after_zone_loss.py`, `deadlock_is_missed_on_slow_links.py`, `deadlock_searches_stall_long_row_queue.py`
- `skip_locked_and_nowait_wait_for_holder.py`, `skip_locked_repeats_for_each_held_row.py`, `one_shot_updates_starve_transaction_block.py`
- `reservation_blocks_published_tables.py`, `slow_sender_conflicts_with_other_senders.py`
- `idle_listener_stops_after_flush.py`, `slow_consumer_is_disconnected_as_silent.py`, `slow_writer_starves_slot_creation.py`, `polling_loop_never_sees_commit.py`
- `slow_replica_stalls_megabyte_commits.py`
- `host_list_fails_at_resumed_writer.py`, `verify_tables_waits_for_silent_writer.py`
- `stalled_s3_server_blocks_archiver_monitoring.py`, `short_s3_errors_end_backup_and_archiver.py`, `s3_server_that_rejects_if_match_blocks_archiver.py`
- `prepared_statements_exceed_memory_limit.py`
- `remote_apply_fails_unrelated_transactions.py`, `setval_fails_unrelated_transactions.py`, `slot_creation_fails_unrelated_transactions.py`
- `slot_creation_fails_its_transaction_block.py`
- `scan_fails_after_advisory_lock.py`, `cancelled_index_build_fails_its_repetition.py`
- `deferred_foreign_key_locks_parent_early.py`, `ordered_locks_deadlock.py`, `duplicate_insert_deadlocks_with_row_holder.py`
- `triggered_update_repeats_until_conflict.py`, `query_with_side_effect_is_not_protected.py`, `queue_function_in_query_gets_conflict.py`, `trigger_fails_on_outdated_first_execution.py`
- `compaction_fails_schema_changing_delete.py`, `membership_change_fails_running_load.py`, `large_delete_loses_on_marker_leaf.py`, `large_delete_validates_last_leaf_of_other_shard.py`
- `sequence_cursor_fails_after_concurrent_update.py`, `imported_snapshot_with_transaction_id_gets_conflict.py`, `small_sender_fails_notifying_block.py`
- `savepoint_makes_small_load_exceed_limits.py`
- `psycopg_conflict_has_no_sqlstate.py`
- `many_empty_leaves_are_never_merged.py`, `restarted_writers_keep_lagging_slot.py`
- `partition_commands_differ.py`, `added_column_breaks_trigger_condition.py`, `temporary_table_commands_are_refused.py`, `handler_keeps_advisory_lock.py`
- `lateral_function_runs_before_filtering_join.py`, `unused_aggregate_fails_query.py`, `crypt_and_address_inputs_are_refused.py`, `postgres_dump_rejects_supported_definitions.py`

These scripts need the binary of an earlier release, and have no test yet, because that needs a fixture:

- `upgrade_accepts_two_foreign_disks.py`
- `restore_accepts_resumed_backup_of_two_histories.py`, `restore_mixes_volumes_of_one_cluster_file.py`
- `upgrade_hides_user_objects.py`, `upgrade_keeps_faulty_definitions.py`, `upgrade_breaks_views_on_system_tables.py`, `released_backup_loses_view_on_system_table.py`
- `upgrade_changes_existing_slots.py`
