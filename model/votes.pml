/* Votes over abstract commit logs: an entry becomes chosen in one step, and a marker discards the
 * unchosen entries. log.pml checks that the replicated log behaves so. */

#include "include/common.pml"
#include "include/scenarios.pml"
#include "include/commit_state.pml"
#include "include/writer_state.pml"

/* Whether a storage node may end epoch 1 of slot 0, whose writer keeps running. */
#ifndef CLOSES_EPOCH
#define CLOSES_EPOCH 0
#endif

hidden byte sync_result;
inline sync_log(slot) { sync_result = POSITION(LAST_CHOSEN_ENTRY(slot).epoch, commit_log[slot].chosen) }
inline send_entry(slot) { skip }

#define FIRST_SEGMENT_PID 0
#define IS_SUSPENDED false
#include "include/segment_replica.pml"
#include "include/writer.pml"

#define HAS_UNCHOSEN_ENTRY(slot) (commit_log[slot].chosen < commit_log[slot].appended)

active proctype AbstractLogProcess() {
  do
  :: d_step { HAS_UNCHOSEN_ENTRY(0) -> commit_log[0].chosen++; check_history(); advance_promotions() }
  :: d_step { HAS_UNCHOSEN_ENTRY(1) -> commit_log[1].chosen++; check_history(); advance_promotions() }
  :: d_step { CLOSES_EPOCH && LAST_ENTRY(0).epoch == 1 -> add_marker(0, 2, true); check_history() }
  od
}
