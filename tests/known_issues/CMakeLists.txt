# Each script shows one of the README's known issues, and is an expected failure: it must report its
# bug. Once that is fixed, the script moves to tests/regressions.
file(GLOB scripts CONFIGURE_DEPENDS *.py)
foreach(script IN LISTS scripts)
  add_reproduction_test(${script} expected_failure)
  get_filename_component(name ${script} NAME_WE)
  set_tests_properties(expected_failure.${name} PROPERTIES PASS_REGULAR_EXPRESSION "(^|\n)BUG: ")
endforeach()

# Whether these show their bug depends on timing, so a run that does not show it counts as skipped.
set_tests_properties(
  expected_failure.advisory_lock_after_write_starves_retry
  expected_failure.backup_lets_wal_exceed_retention
  expected_failure.force_restart_on_both_sides
  expected_failure.foreign_pages_at_upgrade_are_served
  expected_failure.restore_includes_slow_writers_later_commit
  expected_failure.interrupted_move_blocks_other_repairs
  expected_failure.large_update_blocks_short_writes
  expected_failure.move_node_on_partitioned_node
  expected_failure.query_batch_with_id_fails
  expected_failure.removed_nodes_revive_old_membership
  expected_failure.restart_on_large_busy_table_hangs
  expected_failure.salvage_refuses_restarted_survivor
  expected_failure.queue_workers_stall_on_shared_counter
  expected_failure.stopped_writer_retains_freed_pages
  PROPERTIES SKIP_REGULAR_EXPRESSION "(^|\n)(PASS\n|UNDECIDED: )")
