/* Q1 to Q3: two writers claim one row exclusively, while replicas restart with empty memory.
 *
 * The updates of one writer arrive in order, which their sequence
 * numbers ensure, so a replica's copy of a claim moves only towards the writer's state. A notice can
 * be delayed for any time, also across a restart of its sender. */

#include "include/common.pml"

mtype = { Q1_QUORUM, Q1_REVISION, Q2, Q3_RECOVERY, Q3_HELD, Q3_REVISION };

#define WRITER_COUNT 2

/* Each field is a set of writers. */
typedef Replica {
  unsigned granted : 2;
  unsigned unrecovered : 2;
  /* The writer has counted this replica's grant for its current revision. */
  unsigned counted : 2;
  /* The replica has the current revision of the writer's claim. */
  unsigned is_current : 2;
  /* A grant was sent that the writer would count now. */
  unsigned has_notice : 2
};

Replica replica[REPLICA_COUNT];
byte revision[WRITER_COUNT];
bool is_held[WRITER_COUNT];
/* Its transaction or its epoch has ended, so it can no longer commit. */
bool has_ended[WRITER_COUNT];
byte restart_count;

hidden byte one_holder;
hidden byte peer, count;

#define SELF replica[_pid]
#define IS_WAITING(writer) (!is_held[writer] && !has_ended[writer])
#define IS_HOLDING(writer) (is_held[writer] && !has_ended[writer])

inline revise_claim(writer) {
  revision[writer]++;
  for (peer : 0 .. REPLICA_COUNT - 1) {
    replica[peer].is_current = replica[peer].is_current & ~BIT(writer);
    replica[peer].counted = replica[peer].counted & ~BIT(writer);
    replica[peer].has_notice = replica[peer].has_notice & ~(REMOVED(Q1_REVISION) -> 0 : BIT(writer))
  }
  skip
}

/* A new revision gives up the grant. */
inline receive_claim(writer) {
  SELF.is_current = SELF.is_current | BIT(writer);
  SELF.granted = SELF.granted & ~BIT(writer)
}

inline count_grant(writer) {
  SELF.counted = SELF.counted | BIT(writer);
  count = 0;
  for (peer : 0 .. REPLICA_COUNT - 1) { count = count + HAS(replica[peer].counted, writer) }
  is_held[writer] = count >= QUORUM - REMOVED(Q1_QUORUM)
}

/* The request and its answer are one step, because the replica grants nothing in between. */
inline recover_claim(writer) {
  SELF.unrecovered = SELF.unrecovered & ~BIT(writer);
  if
  :: IS_HOLDING(writer) && !REMOVED(Q3_HELD) ->
     SELF.granted = SELF.granted | BIT(writer);
     SELF.is_current = SELF.is_current | BIT(writer)
  :: IS_WAITING(writer) && !REMOVED(Q3_REVISION) -> revise_claim(writer)
  :: else
  fi;
  skip
}

inline take_step(writer) {
  if
  :: d_step { !has_ended[writer] && !HAS(SELF.is_current, writer) -> receive_claim(writer) }
  :: d_step {
       !has_ended[writer] && HAS(SELF.is_current, writer) && SELF.granted == 0 &&
       (SELF.unrecovered == 0 || REMOVED(Q3_RECOVERY)) ->
       SELF.granted = BIT(writer);
       SELF.has_notice = SELF.has_notice | BIT(writer)
     }
  :: d_step { IS_WAITING(writer) && HAS(SELF.has_notice, writer) -> count_grant(writer) }
  :: d_step { IS_WAITING(writer) && revision[writer] < YIELD_LIMIT -> revise_claim(writer) }
  :: d_step { HAS(SELF.unrecovered, writer) -> recover_claim(writer) }
  /* Without Q2, a grant expires. */
  :: d_step {
       HAS(SELF.granted, writer) && (has_ended[writer] || REMOVED(Q2)) ->
       SELF.granted = SELF.granted & ~BIT(writer)
     }
  :: d_step { writer == 0 && IS_HOLDING(writer) -> has_ended[writer] = true }
  fi
}

active [REPLICA_COUNT] proctype ReplicaProcess() {
  do
  :: atomic {
       DIFFERS_FROM_PREVIOUS(replica, 0, PReplicaProcess->_pid) ->
       if
       :: take_step(0)
       :: take_step(1)
       :: d_step {
            restart_count < RESTART_LIMIT ->
            restart_count++;
            SELF.granted = 0;
            SELF.unrecovered = 3;
            SELF.is_current = 0
          }
       :: else
       fi;
       d_step {
         REQUIRE(one_holder, !IS_HOLDING(0) || !IS_HOLDING(1));
         COVER(second_holder, is_held[0] && is_held[1]);
         SORT_REPLICAS(replica, 0)
       }
     }
  od
}
