/* Truncation and page copy while segment replicas are replaced (M6, M8, T1, T2), with any number of disk
 * losses. The log has one chosen entry, stamped with the first version, and with one revision of a
 * page. As in truncation.pml, a replica applies the entry and checkpoints in one step. */

#include "include/common.pml"

mtype = { M6_LEARNER, M6_VERSION, M8 };

#define STEP_COUNT 3
#define FAULT_LIMIT 3
#define NODE_COUNT (REPLICA_COUNT + STEP_COUNT)

#define VOTER 0
#define LEARNER 1
#define RETIRED 2
#define RELEASED 3
#define SPARE 4

typedef Node {
  unsigned role : 3;
  unsigned is_successor : 1;  /* Of the node that is RETIRED. */
  unsigned has_revision : 1;
  unsigned has_reported : 1;  /* At any time: a report may arrive after a loss. */
  unsigned is_lost : 1        /* Counts towards FAULT_LIMIT. */
};

Node node[NODE_COUNT];
bool is_truncated;

hidden byte truncated_entry_has_source;
hidden byte peer, source_count, report_count, lost_count, learner, successor, retired;

#define SELF node[self]
#define STORES_SEGMENT (SELF.role <= RETIRED)
#define IS_SOURCE(role) (role == VOTER || role == RETIRED)

/* M6. A report of a retired node is one of an earlier version. */
#define COUNTS_IN_T1(role)                                       \
  (role == VOTER || (role == LEARNER && REMOVED(M6_LEARNER)) ||  \
   (role >= RETIRED && REMOVED(M6_VERSION)))

/* T1 drops the entry as soon as it may. A log replica that stays at an earlier version, with reports
 * that the retired nodes send later, is equivalent to one that dropped it before the steps. */
inline finish_step() {
  source_count = 0;
  report_count = 0;
  for (peer : 0 .. NODE_COUNT - 1) {
    source_count = source_count + (IS_SOURCE(node[peer].role) && node[peer].has_revision);
    report_count = report_count + (node[peer].has_reported && COUNTS_IN_T1(node[peer].role))
  }
  is_truncated = is_truncated || report_count >= QUORUM;
  REQUIRE(truncated_entry_has_source, IMPLIES(is_truncated, source_count > 0));
  SORT_REPLICAS(node, 0)
}

/* The loss of a retired node's disk is recorded at its successor, since the two count as one. */
#define IS_OTHER_REPLICA(index) (index != self && !(SELF.role == RETIRED && node[index].is_successor))

inline count_lost_peers() {
  lost_count = 0;
  learner = NODE_COUNT;
  successor = NODE_COUNT;
  retired = NODE_COUNT;
  for (peer : 0 .. NODE_COUNT - 1) {
    lost_count = lost_count + (IS_OTHER_REPLICA(peer) && node[peer].is_lost);
    learner = (node[peer].role == LEARNER -> peer : learner);
    successor = (node[peer].is_successor -> peer : successor);
    retired = (node[peer].role == RETIRED -> peer : retired)
  }
}

/* From the log, or by T2 from the voter that the property guarantees. */
inline store_revision() {
  COVER(recovered_after_truncation, SELF.is_lost && is_truncated);
  SELF.has_revision = true;
  SELF.has_reported = true;
  SELF.is_lost = false
}

/* A replica with a gap may report that it has checkpointed past the entry. T1 then needs all six
 * reports, but four are enough here, which covers both of its clauses. */
inline skip_entry() { SELF.has_reported = true }

inline add_learner() {
  count_lost_peers();
  if
  :: learner == NODE_COUNT && retired == NODE_COUNT -> SELF.role = LEARNER
  :: else
  fi
}

/* The learner replaces this voter. Even a learner that was complete may lack the entry, which a
 * writer at the earlier version can commit after the promotion. */
inline promote_learner() {
  count_lost_peers();
  if
  :: learner < NODE_COUNT ->
     node[learner].role = VOTER;
     node[learner].is_successor = true;
     node[learner].has_reported = node[learner].has_reported && REMOVED(M6_VERSION);
     node[learner].is_lost = SELF.is_lost && !node[learner].has_revision;
     SELF.role = RETIRED;
     SELF.is_lost = false
  :: else
  fi
}

/* M8. A successor has recovered once it has checkpointed through its fence, which includes the entry.
 * One that is declared failed before that counts as lost. */
inline release_retired_node() {
  count_lost_peers();
  COVER(three_peers_lost_before_release, is_truncated && !node[successor].has_revision && lost_count == 3);
  if
  :: node[successor].has_revision || lost_count < FAULT_LIMIT || REMOVED(M8) ->
     node[successor].is_successor = false;
     node[successor].is_lost = !node[successor].has_revision && !REMOVED(M8);
     SELF.role = RELEASED;
     SELF.has_revision = false
  :: else
  fi
}

inline lose_disk() {
  count_lost_peers();
  if
  :: SELF.role == LEARNER || lost_count < FAULT_LIMIT ->
     SELF.has_revision = false;
     SELF.is_lost = SELF.role == VOTER;
     if
     :: SELF.role == RETIRED -> node[successor].is_lost = !node[successor].has_revision
     :: else
     fi
  :: else
  fi
}

active proctype ClusterProcess() {
  byte self;
  d_step { for (self : REPLICA_COUNT .. NODE_COUNT - 1) { SELF.role = SPARE } self = 0 }
  do
  :: atomic {
       select (self : 0 .. NODE_COUNT - 1);
       if
       :: d_step { STORES_SEGMENT && !SELF.has_revision -> store_revision() }
       :: d_step { SELF.is_lost -> skip_entry() }
       :: d_step { STORES_SEGMENT -> lose_disk(); skip }
       :: d_step { SELF.role == SPARE -> add_learner(); skip }
       :: d_step { SELF.role == VOTER -> promote_learner(); skip }
       :: d_step { SELF.role == RETIRED -> release_retired_node(); skip }
       :: else
       fi;
       d_step { self = 0; finish_step() }
     }
  od
}
