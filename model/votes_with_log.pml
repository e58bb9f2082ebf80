/* Votes composed with a replicated log. Slot 0's log is the one of log.pml, on six replicas that
 * may restart. A storage node may close epoch 1 while its writer keeps running, and a restarted
 * segment replica runs sync_logs against the log replicas. The rival's log is abstract. */

#include "include/common.pml"
#include "include/scenarios.pml"
#include "include/commit_state.pml"
#include "include/writer_state.pml"

#define FIRST_EPOCH_ENTRY_COUNT 0
#include "include/log_state.pml"
#include "include/log_replication.pml"
#include "include/log_restart.pml"

/* Makes the entries that the log replicas chose visible to writers and segment replicas. */
inline observe_log() {
  do
  :: commit_log[0].chosen < LENGTH(chosen_log) ->
     if
     :: EPOCH_AT(chosen_log, commit_log[0].chosen + 1) > 1 -> add_marker(0, 2, true)
     :: else
     fi;
     commit_log[0].chosen++;
     check_history()
  :: else -> break
  od
}

#include "include/log_replica.pml"

/* S2. The lowest possible result is the second highest of the four lowest replies, or the third
 * lowest position among the active replicas. */
hidden byte sync_result, ranked, rank, compared;
#define REPLICA_POSITION(replica) MAX(LAST_POSITION(log_replica[replica].log), POSITION(1, 0))

inline sync_log(slot) {
  sync_result = 255;
  for (ranked : 0 .. REPLICA_COUNT - 1) {
    rank = 0;
    for (compared : 0 .. REPLICA_COUNT - 1) {
      rank = rank + (IS_SERVING(compared) && REPLICA_POSITION(compared) <= REPLICA_POSITION(ranked))
    }
    sync_result = (rank >= 3 - REMOVED(S2) -> MIN(sync_result, REPLICA_POSITION(ranked)) : sync_result)
  }
  sync_result = (slot == 0 -> sync_result : POSITION(1, commit_log[slot].chosen))
}

/* Hands slot 0's entries to the log replicas. */
inline send_entry(slot) {
  owner_log[1] = (slot == 0 -> EXTEND(owner_log[1], 1) : owner_log[1])
}

#define FIRST_SEGMENT_PID REPLICA_COUNT
#include "include/segment_replica.pml"
#include "include/writer.pml"

active proctype RivalLogProcess() provided (!IS_SUSPENDED) {
  do
  :: d_step {
       commit_log[1].chosen < commit_log[1].appended ->
       commit_log[1].chosen++;
       check_history()
     }
  od
}
