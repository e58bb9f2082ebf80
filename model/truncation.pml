/* Log truncation and page copy (T1, T2) on the six replicas of a segment, with any number of
 * disk losses, three at a time.
 *
 * Each of two logs has one chosen entry, with one revision of a page. A replica applies an entry
 * and checkpoints in one step: what it holds only in memory, a restart takes back. */

#include "include/common.pml"

mtype = { T1_QUORUM, T1_RECOVERY, T2_SERVE, T2_CHECKPOINT, T2_SOURCE };

/* Whether a disk may also lose only one of the entries. */
#ifndef PARTIAL_ROLLBACKS
#define PARTIAL_ROLLBACKS 0
#endif
#define FAULT_LIMIT 3
#define ALL_SLOTS 3

/* Every set is a set of slots. */
typedef Replica {
  unsigned revisions : 2;     /* The entries whose revision is on disk. */
  unsigned applied : 2;       /* Applied or skipped. */
  unsigned gaps : 2;          /* Skipped and not yet copied. */
  unsigned checkpointed : 2;
  unsigned reported : 2;      /* All it has ever reported: a report may arrive after a loss. */
  unsigned is_lost : 1        /* Counts towards FAULT_LIMIT. */
};

Replica replica[REPLICA_COUNT];
byte truncated;

hidden byte truncated_entry_has_source, served_page_is_complete;
hidden byte peer, source_slots, lost_count, report_count;

#define SELF replica[_pid]

inline finish_step() {
  SELF.checkpointed = SELF.applied & ~(REMOVED(T2_CHECKPOINT) -> 0 : SELF.gaps);
  SELF.reported = SELF.reported | SELF.checkpointed;
  /* A replica has recovered when it has checkpointed what was chosen before it started. */
  COVER(recovered_after_truncation, SELF.is_lost && SELF.checkpointed == ALL_SLOTS && truncated != 0);
  SELF.is_lost = SELF.is_lost && SELF.checkpointed != ALL_SLOTS && !REMOVED(T1_RECOVERY);
  REQUIRE(served_page_is_complete,
          IMPLIES(SELF.gaps == 0 || REMOVED(T2_SERVE), (SELF.applied & ~SELF.revisions) == 0));
  source_slots = 0;
  for (peer : 0 .. REPLICA_COUNT - 1) {
    source_slots = source_slots | (replica[peer].checkpointed & replica[peer].revisions)
  }
  REQUIRE(truncated_entry_has_source, (truncated & ~source_slots) == 0);
  SORT_REPLICAS(replica, 0)
}

/* T2. A peer serves copies even while it has gaps of its own. */
inline copy_pages(source) {
  COVER(copied_from_peer_with_gap,
        replica[source].gaps != 0 && (SELF.gaps & replica[source].checkpointed) != 0);
  SELF.revisions = SELF.revisions | replica[source].revisions;
  SELF.gaps = SELF.gaps & ~(REMOVED(T2_SOURCE) -> replica[source].applied : replica[source].checkpointed)
}

/* The replica loses the entries of `slots`: all of them for a wiped disk, some for a rollback. */
inline lose_disk(slots) {
  lost_count = 0;
  for (peer : 0 .. REPLICA_COUNT - 1) { lost_count = lost_count + (peer != _pid && replica[peer].is_lost) }
  if
  :: lost_count < FAULT_LIMIT ->
     COVER(three_lost_after_truncation, lost_count == 2 && truncated == ALL_SLOTS);
     SELF.is_lost = true;
     SELF.revisions = SELF.revisions & ~slots;
     SELF.applied = SELF.applied & ~slots & ~SELF.gaps;
     SELF.gaps = 0
  :: else
  fi
}

/* T1. */
inline truncate_log(truncated_slot) {
  report_count = 0;
  for (peer : 0 .. REPLICA_COUNT - 1) {
    report_count = report_count + HAS(replica[peer].reported, truncated_slot)
  }
  truncated = truncated | ((report_count >= QUORUM - REMOVED(T1_QUORUM)) << truncated_slot)
}

inline step_on_log(slot) {
  if
  :: d_step {
       !HAS(SELF.applied, slot) ->
       SELF.applied = SELF.applied | BIT(slot);
       if
       :: HAS(truncated, slot) -> SELF.gaps = SELF.gaps | BIT(slot)
       :: else -> SELF.revisions = SELF.revisions | BIT(slot)
       fi
     }
  :: d_step { PARTIAL_ROLLBACKS && HAS(SELF.applied, slot) -> lose_disk(BIT(slot)) }
  :: d_step { _pid == 0 && !HAS(truncated, slot) -> truncate_log(slot) }
  fi
}

active [REPLICA_COUNT] proctype ReplicaProcess() {
  byte source_index;
  do
  :: atomic {
       DIFFERS_FROM_PREVIOUS(replica, 0, PReplicaProcess->_pid) ->
       if
       :: step_on_log(0)
       :: step_on_log(1)
       :: d_step { SELF.applied != 0 -> lose_disk(ALL_SLOTS) }
       :: SELF.gaps != 0 ->
          do :: source_index < REPLICA_COUNT - 1 -> source_index++ :: break od;
          skip;
          d_step { copy_pages(source_index) }
       fi;
       d_step { source_index = 0; finish_step() }
     }
  od
}
