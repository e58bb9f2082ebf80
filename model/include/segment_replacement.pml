/* Replacing segment replicas (M1, M4). Version v replaces one more of the first six replicas.
 *
 * Every version exists from the start, because a writer adopts it at any time or never. A replica
 * answers at every version in which it is a member, in any order, which M1 only restricts. The logs
 * stay abstract: membership_log.pml checks that they behave so across versions. */

#if REPLACEMENT_COUNT == 0

inline assign_replicas() { skip }
inline advance_promotions() { skip }
inline check_membership(id) { skip }

#else

inline assign_replicas() {
  for (voter : 0 .. REPLACEMENT_COUNT - 1) {
    segment_replica[voter].retired_version = NEXT_VERSION(voter);
    segment_replica[REPLICA_COUNT + voter].assigned_version = NEXT_VERSION(voter);
    segment_replica[REPLICA_COUNT + voter].needs_sync = true
  }
  skip
}

#define PROMOTED segment_replica[voter]

/* M4. Runs after every step, since a later sync_logs can only make a replica wait for more. */
inline advance_promotions() {
  for (voter : 0 .. SEGMENT_NODE_COUNT - 1) {
    if
    :: PROMOTED.needs_sync &&
       (HIGHEST_CHOSEN_STAMP >= PROMOTED.assigned_version || REMOVED(M4_TRIGGER)) ->
       PROMOTED.needs_sync = false;
       PROMOTED.unknown_commits = (REMOVED(M4_FLOOR) -> COMMITTED : 0);
       for (voted_slot : 0 .. SLOT_COUNT - 1) {
         sync_log(voted_slot);
         PROMOTED.sync_position[voted_slot] = sync_result
       }
    :: else
    fi
  }
  skip
}

/* A reply of an older version is dropped, so a request has its writer's current version. */
#define REQUEST_VERSION(id) writer[writer_of[id]].version

/* M4. A promoted replica obtains no fence here, because the node may reuse one from its start. */
inline check_membership(id) {
  is_ready = is_ready && !THIS_REPLICA.needs_sync &&
             THIS_REPLICA.assigned_version <= REQUEST_VERSION(id) &&
             (THIS_REPLICA.retired_version == 0 || REQUEST_VERSION(id) < THIS_REPLICA.retired_version);
  for (voted_slot : 0 .. SLOT_COUNT - 1) {
    is_ready = is_ready &&
               (APPLIED_ENTRY(voted_slot).is_close_marker ||
                APPLIED_ENTRY(voted_slot).epoch > EPOCH_OF(THIS_REPLICA.sync_position[voted_slot]) ||
                APPLIED_ENTRY(voted_slot).stamp >= THIS_REPLICA.assigned_version || REMOVED(M4_STAMP))
  }
  remembered = remembered & ~THIS_REPLICA.unknown_commits;
  COVER(last_promoted_replica_ready, is_ready && THIS_REPLICA.assigned_version == REPLACEMENT_COUNT);
  COVER(retired_replica_ready_after_trigger,
        is_ready && THIS_REPLICA.retired_version != 0 &&
        HIGHEST_CHOSEN_STAMP >= THIS_REPLICA.retired_version)
}

#endif
