# Open bugs

Independent model testers, the developers and the seeded schedules found the bugs of these scripts in `tests/known_issues`. Each script's docstring has the symptom and the trigger, and
the [known issues](../README.md#known-issues) group them in the same way. No fix has been attempted, unless a file in [`bugs/`](bugs) names the script.

- `move_node_on_partitioned_node.py`, `force_restart_on_both_sides.py`, `removed_nodes_revive_old_membership.py`
- `undeclared_rollback_revives_discarded_commit.py`
- `forced_restart_beside_old_copies_repeats_sequence_value.py`
- `dump_of_old_view_has_unknown_option.py`, `dump_refuses_aliased_natural_join.py`
- `upgrade_keeps_faulty_definitions.py`
- `upgrade_misses_renaming_without_tables.py`
- `upgraded_regproc_value_is_not_found.py`
- `restored_view_reads_system_table.py`
- `restore_rejects_cyclic_definitions.py`
- `losing_row_lock_holder_moves_sequence_back.py`
- `reexecution_repeats_nextval_before_higher_setval.py`
- `computed_sequence_block_overlaps_other_range.py`
- `row_variable_misses_default_after_truncate.py`
- `pooled_iso_client_inherits_date_order.py`, `pooled_startup_mdy_counts_as_choice.py`
- `disconnected_lock_holder_passes_reader.py`
- `second_schema_change_misses_violation.py`
- `alter_sequence_passes_open_nextval.py`
- `read_committed_readers_see_opposite_orders.py`
- `selected_field_ignores_column_collation.py`, `cast_to_name_selects_c_collation.py`
- `concatenated_domain_array_keeps_literal.py`
- `feed_alternates_definitions_after_plain_rename.py`
- `on_conflict_matches_index_by_legacy_rules.py`
- `log_catch_up_uses_disk_reserve.py`
- `lock_waiter_hangs_behind_undecided_request.py`
- `polling_with_two_calls_never_ends.py`, `polling_with_deadline_variable_never_ends.py`
- `simultaneous_serial_inserts_stall_with_small_cache.py`
- `reads_fail_after_alternating_gaps.py`
- `polling_with_changing_parameter_never_ends.py`
- `discarded_disk_excludes_nodes.py`
- `salvage_cannot_combine_memberships.py`
- `advisory_lock_after_write_stalls_retries.py`
- `repeated_migrations_stall_inserts.py`
- `large_copy_with_random_keys_blocks_inserts.py`
- `random_keys_starve_in_large_table.py`, `named_shared_lock_fails_writer_of_leaf.py`, `notification_split_fails_waiting_transaction.py`
- `unrelated_insert_fails_cursor_with_routine.py`, `waiting_cursor_with_writing_condition_gets_conflict.py`
- `added_column_breaks_overloaded_row_conversion.py`
- `type_change_fails_unrelated_record_field.py`
- `retry_loses_while_waiting_for_changing_key.py`
- `retry_with_two_advisory_locks_starves.py`
- `unrelated_table_fails_read_only_cursor.py`, `schema_change_fails_waiting_cursor_declaration.py`, `unrelated_table_fails_routine_with_regclass.py`
- `tight_polling_loop_gets_conflict.py`
- `postgres_dump_casts_more_literals.py`
- `nowait_of_changed_rows_starves.py`, `new_job_fails_protected_search.py`, `queue_workers_stall_on_shared_counter.py`
- `large_update_blocks_short_writes.py`
- `table_lock_holder_gets_needless_conflict.py`
- `slot_creation_after_read_fails_its_block.py`
- `large_row_blocks_slot_functions.py`
- `mistaken_freeze_fails_other_transactions.py`
- `migration_loses_before_first_schema_change.py`
- `migration_with_insert_starves.py`
- `compaction_fails_schema_changing_delete.py`, `scans_of_empty_leaves_abort_reload.py`
- `equal_setval_fails_reexecution.py`
- `sender_without_retries_gets_conflict.py`
- `shared_lock_of_other_row_fails_clock_reader.py`
- `cascade_trigger_runs_as_calling_role.py`
- `psycopg_conflict_has_no_sqlstate.py`
- `small_client_differences.py`
