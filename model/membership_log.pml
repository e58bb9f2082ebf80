/* Replacing the replicas of one log (M1, M3, M5, M8), together with restarts (R1 to R4).
 *
 * The log has one entry. It stands for anything that four replicas confirm and R2 recovers: an
 * append or a promise. log.pml checks what the protocol builds from those.
 *
 * A replica here is one assignment of an index. A retired replica keeps running at its version, so
 * a node that is assigned again, or returns to an old disk, is covered by two replicas. An active
 * replica adopts a version only to answer a request, because adopting earlier only removes steps. */

#include "include/common.pml"
#include "include/replacement_state.pml"
#include "include/replacement_restart.pml"
#include "include/replacement_handover.pml"

/* The version at which the entry is sent. With 0 there is no entry, which allows more restarts. */
#ifndef ENTRY_STAMP
#define ENTRY_STAMP 1
#endif

/* ---- Properties ---- */

hidden byte sync_covers_chosen_entry, superseded_version_has_no_quorum;
hidden byte observed, sync_version, replying_indexes, lagging_indexes;

/* The counterexample of a removed rule must show a complete sync_logs that misses the entry. */
#define MUST_LOSE_ENTRY (!REMOVED(NO_RULE) && ENTRY_STAMP != 0)

#define OBSERVED replica[observed]
#define INDEX_COUNT(set) \
  (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))
#define INDEX_IF(condition) ((condition) << INDEX_OF(observed))
#define LOWEST_VERSION(recorded, current) ((recorded) == 0 -> (current) : MIN(recorded, current))

/* Whether a sync_logs that ends at sync_version can count a reply that was possible from
 * `first_version` on. By M1, its replies have one version. */
#define MAY_COUNT(first_version)                               \
  ((first_version) != 0 && (first_version) <= sync_version &&  \
   (IS_MEMBER(observed, sync_version) || REMOVED(M1_SYNC)))

/* S2. Consider a sync_logs that starts when the entry is chosen and takes any replies from then on.
 * It misses the entry only if three of its four replies do. */
inline check_sync_logs() {
  for (observed : 0 .. ASSIGNMENT_COUNT - 1) {
    if
    :: is_chosen && OBSERVED.phase == ACTIVE && !OBSERVED.has_entry ->
       OBSERVED.lagged_version = LOWEST_VERSION(OBSERVED.lagged_version, OBSERVED.version)
    :: else
    fi
  }
  for (sync_version : 1 .. latest_version) {
    replying_indexes = 0;
    lagging_indexes = 0;
    for (observed : 0 .. ASSIGNMENT_COUNT - 1) {
      replying_indexes = replying_indexes | INDEX_IF(OBSERVED.phase == ACTIVE && MAY_COUNT(OBSERVED.version));
      lagging_indexes = lagging_indexes | INDEX_IF(MAY_COUNT(OBSERVED.lagged_version))
    }
    REQUIRE(sync_covers_chosen_entry,
            INDEX_COUNT(lagging_indexes) < QUORUM - 1 ||
            (MUST_LOSE_ENTRY && INDEX_COUNT(replying_indexes | lagging_indexes) < QUORUM))
  }
}

/* A version is superseded once a replica of a later one has been active, or an entry with a later
 * stamp is chosen. No writer can then use the log at that version. */
inline check_superseded_versions() {
  for (sync_version : 1 .. MAX(activated_version, is_chosen * ENTRY_STAMP) - 1) {
    replying_indexes = 0;
    for (observed : 0 .. ASSIGNMENT_COUNT - 1) {
      replying_indexes = replying_indexes | INDEX_IF(OBSERVED.phase == ACTIVE && MAY_COUNT(OBSERVED.version))
    }
    COVER(retired_replica_stays_active, HAS(replying_indexes, 0) && INDEX_COUNT(replying_indexes) == 2);
    REQUIRE(superseded_version_has_no_quorum, INDEX_COUNT(replying_indexes) < QUORUM || MUST_LOSE_ENTRY)
  }
}

/* ---- The entry ---- */

#define MAY_APPEND                                                                  \
  (ENTRY_STAMP != 0 && ENTRY_STAMP <= latest_version && SELF.phase == ACTIVE &&     \
   IS_MEMBER(self, MAX(SELF.version, ENTRY_STAMP)) && !is_chosen)

/* L3. The tally is kept across versions, and takes replies of any version in any order. After the
 * choice, more copies of the entry can only hide a violation. */
inline append_and_report() {
  SELF.version = MAX(SELF.version, ENTRY_STAMP);
  SELF.has_entry = true;
  count_reply(ENTRY_TALLY, self);
  if
  :: reply_count >= QUORUM ->
     COVER(chosen_with_promoted_replica, IS_COUNTED(0, ENTRY_TALLY));
     COVER(chosen_with_retired_replica, latest_version > 1 && IS_COUNTED(STEP_COUNT, ENTRY_TALLY));
     is_chosen = true;
     clear_tally(ENTRY_TALLY)
  :: else
  fi
}

active proctype ClusterProcess() {
  byte self, requester;
  d_step { for (self : 0 .. STEP_COUNT - 1) { SELF.phase = UNASSIGNED } self = 0 }
  do
  :: atomic {
       select (self : 0 .. ASSIGNMENT_COUNT - 1);
       if
       :: !DIFFERS_FROM_PREVIOUS(replica, now.named_count, PClusterProcess->self)
       :: else ->
          if
          :: d_step { !IS_SUSPENDED && MAY_APPEND -> append_and_report(); skip }
          :: d_step { !IS_SUSPENDED && MAY_PROMOTE -> promote_replica() }
          :: d_step { !IS_SUSPENDED && MAY_COPY -> copy_retired_log(); skip }
          :: d_step { !IS_SUSPENDED && MAY_FINISH_HANDOVER -> finish_handover(); skip }
          :: d_step { !IS_SUSPENDED && MAY_RESTART(INTACT) -> restart_replica(INTACT); skip }
          :: d_step { !IS_SUSPENDED && MAY_RESTART(ROLLED_BACK) -> restart_replica(ROLLED_BACK); skip }
          :: d_step { !IS_SUSPENDED && MAY_RESTART(WIPED) -> restart_replica(WIPED); skip }
          :: d_step {
               IS_RESTARTING(self) && SELF.version < latest_version && IS_MEMBER(self, SELF.version + 1) &&
               MAY_ADOPT -> adopt_version(SELF.version + 1); skip
             }
          :: if
             REQUESTER_OPTION(0) REQUESTER_OPTION(1) REQUESTER_OPTION(2)
             REQUESTER_OPTION(3) REQUESTER_OPTION(4) REQUESTER_OPTION(5)
             fi;
             d_step { answer_requester(); advance_restart(); skip }
          :: else
          fi;
          d_step {
            clear_unused_counts();
            count_faulty_replicas();
            check_sync_logs();
            check_superseded_versions();
            SORT_REPLICAS(replica, now.named_count)
          }
       fi;
       self = 0;
       requester = 0
     }
  od
}
