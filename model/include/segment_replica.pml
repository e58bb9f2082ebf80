/* The replicas of a segment (V1 to V6), and their replacement (M4).
 *
 * A replica's state is observable only in its votes, so it applies the logs just before a vote, and
 * only as far as it must to accept. A rejection changes nothing, because a writer may abort at any
 * time anyway.
 *
 * The model defines `inline sync_log(slot)`, which sets sync_result to the lowest position that a
 * sync_logs started now can return.
 */

#ifndef SEGMENT_RESTART_LIMIT
#define SEGMENT_RESTART_LIMIT 0
#endif
/* Whether requests also arrive after their attempt was decided, and abort notices get lost. Such
 * a request can only cause rejections, so most cases leave it out. */
#ifndef LATE_REQUESTS
#define LATE_REQUESTS 0
#endif

#define LOG_POSITION(slot, index) POSITION(ENTRY(slot, index).epoch, index)

typedef SegmentReplica {
  byte votes;                      /* The attempts whose votes it holds. */
  byte acceptances;                /* The attempts whose writers have its acceptance. */
  byte applied[SLOT_COUNT];
  byte sync_position[SLOT_COUNT];  /* V6: the result of sync_logs; 0 once it has voted. */
  byte fence[SLOT_COUNT];          /* V6: the attempts below the fence in that position's epoch. */
#if REPLACEMENT_COUNT > 0
  unsigned assigned_version : 2;
  unsigned retired_version : 2;    /* 0 if it is never replaced. */
  unsigned needs_sync : 1;
  unsigned unknown_commits : 4     /* Only without M4_FLOOR. */
#endif
};

/* A retired replica keeps running at its version. */
#define SEGMENT_NODE_COUNT (REPLICA_COUNT + REPLACEMENT_COUNT)
SegmentReplica segment_replica[SEGMENT_NODE_COUNT];
byte segment_restart_count;

#define ACCEPTED_BY(replica, id) \
  (replica < SEGMENT_NODE_COUNT && HAS(segment_replica[(replica) % SEGMENT_NODE_COUNT].acceptances, id))
#define ACCEPTANCE_COUNT(id)                                                           \
  (ACCEPTED_BY(0, id) + ACCEPTED_BY(1, id) + ACCEPTED_BY(2, id) + ACCEPTED_BY(3, id) + \
   ACCEPTED_BY(4, id) + ACCEPTED_BY(5, id) + ACCEPTED_BY(6, id) + ACCEPTED_BY(7, id))

hidden byte no_vote_outlives_its_attempt;
hidden byte voter, other, voted_slot, voted_page;
hidden byte decided, aborted, remembered, held, floor_index, is_ready;

/* Merges states that differ only in what can no longer influence a vote. */
inline clear_unused_replica_state(is_vote_possible) {
  for (voter : 0 .. SEGMENT_NODE_COUNT - 1) {
    for (other : 0 .. ATTEMPT_COUNT - 1) {
      if
      :: !LATE_REQUESTS && (HAS_SENT_ABORT_NOTICE(other) || !is_vote_possible) ->
         segment_replica[voter].votes = segment_replica[voter].votes & ~BIT(other)
      :: else
      fi
    }
    for (voted_slot : 0 .. SLOT_COUNT - 1) {
      if
      :: !LATE_REQUESTS && !is_vote_possible ->
         segment_replica[voter].applied[voted_slot] = 0;
         segment_replica[voter].sync_position[voted_slot] = 0;
         segment_replica[voter].fence[voted_slot] = 0
      :: else
      fi
    }
  }
}

inline forget_acceptances(id) {
  for (voter : 0 .. SEGMENT_NODE_COUNT - 1) {
    segment_replica[voter].acceptances = segment_replica[voter].acceptances & ~BIT(id)
  }
}

#define APPLIED_ENTRY(slot) ENTRY(slot, applied[slot])

/* V4. Sets `decided` to the attempts that the applied logs decide, and `held` to the votes left. */
inline release_votes(replica, id) {
  decided = 0;
  aborted = 0;
  for (other : 0 .. ATTEMPT_COUNT - 1) {
    if
    :: attempt[other].epoch != 0 &&
       (HAS(APPLIED_ENTRY(SLOT_OF(other)).committed | APPLIED_ENTRY(SLOT_OF(other)).below_low_water, other) ||
        attempt[other].epoch < APPLIED_ENTRY(SLOT_OF(other)).epoch ||
        (REMOVED(V4_LATER_EPOCH) && attempt[other].epoch < LAST_ENTRY(SLOT_OF(other)).epoch)) ->
       decided = decided | BIT(other)
    :: else
    fi;
    aborted = aborted | (HAS_SENT_ABORT_NOTICE(other) << other)
  }
  held = segment_replica[replica].votes & ~decided & ~(has_abort_notices -> aborted : 0);
  held = (REMOVED(V4_TIMEOUT) -> 0 : held)
}

#define SYNC_POSITION(replica, slot) segment_replica[replica].sync_position[slot]

/* V6. */
inline evaluate_readiness(replica) {
  is_ready = true;
  for (voted_slot : 0 .. SLOT_COUNT - 1) {
    is_ready =
        is_ready && LOG_POSITION(voted_slot, applied[voted_slot]) >= SYNC_POSITION(replica, voted_slot) &&
        (APPLIED_ENTRY(voted_slot).epoch > EPOCH_OF(SYNC_POSITION(replica, voted_slot)) ||
         (segment_replica[replica].fence[voted_slot] & ~APPLIED_ENTRY(voted_slot).below_low_water) == 0)
  }
}

/* V3. Sets `remembered` to the commits after the floor. The worst case is the highest floor that
 * does not reject, with a request resent under the writer's current snapshot. */
inline forget_versions_below_floor(id) {
  remembered = 0;
  for (voted_slot : 0 .. SLOT_COUNT - 1) {
    floor_index = MIN(applied[voted_slot], writer[writer_of[id]].applied[voted_slot]);
    floor_index = (REMOVED(V3) -> applied[voted_slot] : floor_index);
    remembered =
        remembered | (APPLIED_ENTRY(voted_slot).committed & ~ENTRY(voted_slot, floor_index).committed)
  }
}

#define IS_SAME_WRITER(left, right) \
  (SLOT_OF(left) == SLOT_OF(right) && (attempt[left].epoch == attempt[right].epoch || REMOVED(V2_EPOCH)))

/* V1 and V2, for the record of attempt `id` on voted_page against attempt `other`. */
#define IS_STALE(id)                                                       \
  (!REMOVED(V1) && HAS(remembered, other) && WRITES_PAGE(other, voted_page) && \
   attempt[other].base[voted_page] + 1 > attempt[id].base[voted_page])
#define CONFLICTS(id)                                                                       \
  (HAS(held, other) && other != id && HAS(PAGES_OF(other), voted_page) &&                   \
   attempt[other].base[voted_page] == attempt[id].base[voted_page] &&                       \
   (WRITES_PAGE(id, voted_page) && WRITES_PAGE(other, voted_page)                           \
        -> !REMOVED(V2_WRITE)                                                               \
         : (WRITES_PAGE(id, voted_page) || WRITES_PAGE(other, voted_page)) &&               \
           !IS_SAME_WRITER(id, other) && !REMOVED(V2_READ)))

inline accept_attempt(replica, id) {
  COVER(vote_after_restart, segment_replica[replica].sync_position[0] != 0);
  COVER(fence_reached, segment_replica[replica].fence[0] != 0 && APPLIED_ENTRY(0).below_low_water != 0);
  COVER(fence_ended_by_marker, segment_replica[replica].fence[0] != 0 && APPLIED_ENTRY(0).epoch > 1);
  COVER(vote_released_by_log, (segment_replica[replica].votes & decided & ~COMMITTED & ~aborted) != 0);
  COVER(late_request_accepted, attempt[id].status == ABORTED);
  REQUIRE(no_vote_outlives_its_attempt, !HAS(decided, id));
  segment_replica[replica].votes = held | BIT(id);
  segment_replica[replica].acceptances =
      segment_replica[replica].acceptances | ((attempt[id].status == VOTING) << id);
  for (voted_slot : 0 .. SLOT_COUNT - 1) {
    segment_replica[replica].applied[voted_slot] = applied[voted_slot];
    segment_replica[replica].sync_position[voted_slot] = 0;
    segment_replica[replica].fence[voted_slot] = 0
  }
}

#define THIS_REPLICA segment_replica[_pid - FIRST_SEGMENT_PID]
#include "segment_replacement.pml"

inline vote(replica, id) {
  evaluate_readiness(replica);
  release_votes(replica, id);
  forget_versions_below_floor(id);
  check_membership(id);
  is_accepted = is_ready && (!HAS(decided, id) || REMOVED(V5));
  for (voted_page : 0 .. PAGE_COUNT - 1) {
    for (other : 0 .. ATTEMPT_COUNT - 1) {
      is_accepted = is_accepted && !(HAS(PAGES_OF(id), voted_page) && (IS_STALE(id) || CONFLICTS(id)))
    }
  }
  if
  :: is_accepted -> accept_attempt(replica, id)
  :: else
  fi
}

/* V6. The replica loses everything, but its acceptances still count. Its sync_logs and its fence
 * requests are answered at once, since later answers can only make it wait for more. */
inline restart_segment_replica(replica) {
  segment_restart_count++;
  segment_replica[replica].votes = 0;
  for (voted_slot : 0 .. SLOT_COUNT - 1) {
    sync_log(voted_slot);
    segment_replica[replica].applied[voted_slot] = 0;
    segment_replica[replica].sync_position[voted_slot] =
        (REMOVED(V6_SYNC) -> LOG_POSITION(voted_slot, 0) : sync_result);
    segment_replica[replica].fence[voted_slot] = 0
  }
  for (other : 0 .. ATTEMPT_COUNT - 1) {
    if
    :: !REMOVED(V6_FENCE) && attempt[other].epoch == EPOCH_OF(SYNC_POSITION(replica, SLOT_OF(other))) ->
       segment_replica[replica].fence[SLOT_OF(other)] =
           segment_replica[replica].fence[SLOT_OF(other)] | BIT(other)
    :: else
    fi
  }
}

/* Acceptances beyond the quorum can only cause rejections, like late requests. */
#define REQUEST_OPTION(candidate_id)                                                          \
  :: candidate_id < ATTEMPT_COUNT && attempt[candidate_id % ATTEMPT_COUNT].epoch != 0 &&      \
     (LATE_REQUESTS || (attempt[candidate_id % ATTEMPT_COUNT].status == VOTING &&             \
                        !ACCEPTED_BY(_pid - FIRST_SEGMENT_PID, candidate_id) &&               \
                        ACCEPTANCE_COUNT(candidate_id) < QUORUM)) ->                          \
     request = candidate_id

active [SEGMENT_NODE_COUNT] proctype SegmentReplicaProcess() provided (!IS_SUSPENDED) {
  byte request, applied[SLOT_COUNT];
  bool has_abort_notices, is_accepted;
  do
  :: atomic {
       DIFFERS_FROM_PREVIOUS(segment_replica, 0, PSegmentReplicaProcess->_pid - FIRST_SEGMENT_PID) ->
       if
       :: if
          REQUEST_OPTION(0) REQUEST_OPTION(1) REQUEST_OPTION(2) REQUEST_OPTION(3)
          fi;
          applied[0] = THIS_REPLICA.applied[0];
          applied[1] = THIS_REPLICA.applied[1];
          if :: has_abort_notices = true :: LATE_REQUESTS fi;
          do
          :: d_step { vote(_pid - FIRST_SEGMENT_PID, request); skip }
             if
             :: !is_accepted && applied[0] < commit_log[0].chosen -> applied[0]++
             :: !is_accepted && applied[1] < commit_log[1].chosen -> applied[1]++
             :: else -> break
             fi
          :: LATE_REQUESTS && applied[0] < commit_log[0].chosen -> applied[0]++
          :: LATE_REQUESTS && applied[1] < commit_log[1].chosen -> applied[1]++
          od
       :: segment_restart_count < SEGMENT_RESTART_LIMIT && THIS_REPLICA.votes != 0 ->
          d_step { restart_segment_replica(_pid - FIRST_SEGMENT_PID); skip }
       :: else
       fi;
       d_step {
         request = 0;
         applied[0] = 0;
         applied[1] = 0;
         has_abort_notices = false;
         is_accepted = false;
         SORT_REPLICAS(segment_replica, 0)
       }
     }
  od
}
