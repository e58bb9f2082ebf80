/* One commit log: competing candidates, appends, gossip, replica restarts and sync_logs. */

#include "include/common.pml"
#include "include/log_state.pml"
#include "include/log_replication.pml"
#include "include/log_restart.pml"

hidden byte sync_covers_chosen_log, known_chosen_prefix_is_chosen;
hidden byte observed, behind_count;

/* S2. Consider a sync_logs that starts when an entry is chosen and takes any replies from then on.
 * The second highest of four replies is below that entry only if three replies are. */
inline observe_log() {
  behind_count = 0;
  for (observed : 0 .. REPLICA_COUNT - 1) {
    log_replica[observed].was_behind =
        log_replica[observed].was_behind ||
        (IS_SERVING(observed) && LAST_POSITION(log_replica[observed].log) < LAST_POSITION(chosen_log));
    behind_count = behind_count + log_replica[observed].was_behind;
    REQUIRE(known_chosen_prefix_is_chosen,
            IS_PREFIX(PREFIX(log_replica[observed].log, log_replica[observed].chosen_length), chosen_log))
  }
  REQUIRE(sync_covers_chosen_log, behind_count < 3 - REMOVED(S2))
}

#include "include/log_replica.pml"
