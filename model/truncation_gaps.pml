/* T1 counts replicas that have gaps, and T2 keeps each gap apart, so that the replicas can fill
 * each other's gaps although none may be complete. truncation.pml has the copy of a single gap.
 *
 * One log has three chosen entries, which permits an entry between two gaps. A replica applies an
 * entry and checkpoints in one step. There are any number of disk losses, three at a time, and no
 * cold logs (T4), because those can be lost at any time. */

#include "include/common.pml"

mtype = { T1_QUORUM, T1_RECOVERY, T2_SEPARATE };

#define ENTRY_COUNT 3
#define FAULT_LIMIT 3

typedef Replica {
  unsigned applied : 2;   /* The number of entries applied or skipped. */
  unsigned gaps : 3;      /* Those of them that the replica does not hold. */
  unsigned reported : 2;  /* The highest `applied` so far: a report may arrive after a loss. */
  unsigned is_lost : 1    /* Counts towards FAULT_LIMIT. */
};

Replica replica[REPLICA_COUNT];
byte truncated_count;

hidden byte copies_restore_truncated_entries;
hidden byte peer, round, count, longest_prefix, restored_prefix;

#define SELF replica[_pid]
#define FIRST_ENTRIES(entry_count) (BIT(entry_count) - 1)
#define PREFIX(applied, gaps) (HAS(gaps, 0) -> 0 : (HAS(gaps, 1) -> 1 : (HAS(gaps, 2) -> 2 : applied)))

/* T2 fills only whole gaps: those that end within the prefix that the source holds. */
#define FILLED_COUNT(gaps, prefix)                                      \
  (prefix == 0 || !HAS(gaps, prefix) || !HAS(gaps, prefix - 1) -> prefix : \
   (prefix == 2 && !HAS(gaps, 0) -> 1 : 0))
#define REMAINING_GAPS(gaps, prefix) (gaps & ~FIRST_ENTRIES(FILLED_COUNT(gaps, prefix)))

inline find_longest_prefix() {
  longest_prefix = 0;
  for (peer : 0 .. REPLICA_COUNT - 1) {
    longest_prefix = MAX(longest_prefix, PREFIX(replica[peer].applied, replica[peer].gaps))
  }
}

/* T1 drops an entry as soon as it may. */
inline truncate_log() {
  count = 0;
  for (peer : 0 .. REPLICA_COUNT - 1) { count = count + (replica[peer].reported > truncated_count) }
  truncated_count = truncated_count + (count >= QUORUM - REMOVED(T1_QUORUM))
}

/* Repeats copies from the longest prefix, without changing the state. */
inline check_copies() {
  find_longest_prefix();
  restored_prefix = longest_prefix;
  for (round : 1 .. ENTRY_COUNT) {
    for (peer : 0 .. REPLICA_COUNT - 1) {
      count = REMAINING_GAPS(replica[peer].gaps, restored_prefix);
      restored_prefix = MAX(restored_prefix, PREFIX(replica[peer].applied, count))
    }
  }
  REQUIRE(copies_restore_truncated_entries, restored_prefix >= truncated_count);
  COVER(no_complete_replica, longest_prefix < truncated_count);
  COVER(two_partial_sources, longest_prefix + 2 == truncated_count)
}

inline finish_step() {
  SELF.reported = MAX(SELF.reported, SELF.applied);
  /* What was chosen before the replica started includes what it has reported. */
  SELF.is_lost = SELF.is_lost &&
                 (SELF.applied < SELF.reported || (SELF.gaps != 0 && !REMOVED(T1_RECOVERY)));
  truncate_log();
  check_copies();
  SORT_REPLICAS(replica, 0)
}

inline skip_entry() {
  count = (REMOVED(T2_SEPARATE) -> PREFIX(SELF.applied, SELF.gaps) : SELF.applied);
  SELF.applied = SELF.applied + 1;
  SELF.gaps = SELF.gaps | (FIRST_ENTRIES(SELF.applied) & ~FIRST_ENTRIES(count))
}

inline lose_disk() {
  count = 0;
  for (peer : 0 .. REPLICA_COUNT - 1) { count = count + (peer != _pid && replica[peer].is_lost) }
  if
  :: count < FAULT_LIMIT ->
     SELF.is_lost = true;
     SELF.applied = 0;
     SELF.gaps = 0
  :: else
  fi
}

active [REPLICA_COUNT] proctype ReplicaProcess() {
  do
  :: atomic {
       DIFFERS_FROM_PREVIOUS(replica, 0, PReplicaProcess->_pid) ->
       if
       /* One log replica may still have an entry that another has dropped. */
       :: d_step { SELF.applied < ENTRY_COUNT -> SELF.applied = SELF.applied + 1 }
       :: d_step { SELF.applied < truncated_count -> skip_entry() }
       /* An old checkpoint that does not list the segment has a gap through its position (M6). */
       :: d_step { SELF.is_lost && SELF.applied < ENTRY_COUNT -> skip_entry() }
       :: d_step { lose_disk(); skip }
       :: d_step { find_longest_prefix(); SELF.gaps = REMAINING_GAPS(SELF.gaps, longest_prefix) }
       fi;
       d_step { finish_step() }
     }
  od
}
