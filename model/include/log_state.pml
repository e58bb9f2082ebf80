/* The state of one commit log on six replicas, and quorum counting with incarnations (R3). */

/* How many different replicas may restart, at most 4. */
#ifndef RESTARTABLE_COUNT
#define RESTARTABLE_COUNT 0
#endif
/* Epoch 1 has an owner and a chosen marker initially. Candidate c asks for epoch
 * 2 + c * EPOCH_STRIDE, so with EPOCH_STRIDE 0 all candidates compete for one epoch. */
#ifndef CANDIDATE_COUNT
#define CANDIDATE_COUNT 1
#endif
#ifndef EPOCH_STRIDE
#define EPOCH_STRIDE 1
#endif
/* The entries that the owner of epoch 1 sends: 0, 1 or 2. */
#ifndef FIRST_EPOCH_ENTRY_COUNT
#define FIRST_EPOCH_ENTRY_COUNT 1
#endif
#define CANDIDATE_EPOCH(candidate) (2 + (candidate) * EPOCH_STRIDE)
#define LAST_EPOCH (1 + CANDIDATE_COUNT)

mtype = {
  L1, L2_PROMISE, L2_RAISE, L2_PREDECESSOR, L2_KEEP_CHOSEN, L3_QUORUM, L3_PROMISE, L3_ENTRY_EPOCH,
  L4_QUORUM, L4_HIGHEST, L5_HIGHER, L5_ALL_AT_ONCE, L5_RAISE,
  R1_RAISE, R1_REGISTER, R1_RANDOM_ID, R1_THREE_PEERS, R2_PROMISE, R2_LOG, R2_INCARNATIONS, R2_WAIT,
  R3, R4_ALL_PEERS, S2
};

/* A log is a number with one octal digit per entry: the entry's epoch, index 1 in the lowest digit.
 * The empty log stands for the chosen prefix through the marker of epoch 1. */
#define MAX_LOG_LENGTH 5
#define PREFIX(log, length) ((log) & (BIT(3 * (length)) - 1))
#define EPOCH_AT(log, index) ((((log) << 3) >> (3 * (index))) & 7)
#define LENGTH(log) (((log) > 0) + ((log) > 7) + ((log) > 63) + ((log) > 511) + ((log) > 4095))
#define EXTEND(log, epoch) ((log) | ((epoch) << (3 * LENGTH(log))))
#define IS_PREFIX(prefix, log) (PREFIX(log, LENGTH(prefix)) == (prefix))
#define LAST_ENTRY_EPOCH(log) EPOCH_AT(log, LENGTH(log))
#define LAST_POSITION(log) POSITION(LAST_ENTRY_EPOCH(log), LENGTH(log))

/* An incarnation vector has two bits for each restartable replica. */
#define INCARNATION(vector, replica) (((vector) >> (2 * (replica))) & 3)

/* A tally counts the replies to one question. An epoch has at most two entries, which differ in
 * the parity of their index. */
#define ENTRY_TALLY(epoch, index) (2 * ((epoch) - 1) + (index) % 2)
#define GRANT_TALLY(candidate) (2 * LAST_EPOCH + (candidate))
#define RESTART_TALLY(replica, phase) (GRANT_TALLY(CANDIDATE_COUNT) + 2 * (replica) + (phase) - 1)
#define TALLY_COUNT (GRANT_TALLY(CANDIDATE_COUNT) + 2 * RESTARTABLE_COUNT)

#define ACTIVE 0
#define QUERYING 1
#define REGISTERING 2

#define INTACT 0
#define ROLLED_BACK 1

typedef LogReplica {
  unsigned phase : 2;
  unsigned disk : 2;
  unsigned promise : 3 = 1;
  unsigned chosen_length : 3;  /* The prefix that the replica knows to be chosen. */
  unsigned log : 15;
  unsigned was_behind : 1;     /* History: has served without the chosen log since its choice. */
  unsigned incarnations : 8;
  unsigned counted_in : 24     /* The set of tallies that hold a reply of this replica. */
};

LogReplica log_replica[REPLICA_COUNT];
byte tally_incarnations[TALLY_COUNT];  /* The highest incarnations in a tally's replies. */
short chosen_log;                      /* History: the longest log that anyone found chosen. */

/* What the owner of each epoch has sent; 0 before it has an owner. */
#if FIRST_EPOCH_ENTRY_COUNT == 0
short owner_log[5];
#elif FIRST_EPOCH_ENTRY_COUNT == 1
short owner_log[5] = { 0, 1, 0, 0, 0 };
#else
short owner_log[5] = { 0, 9, 0, 0, 0 };  /* 9 is octal 11. */
#endif

hidden byte vector_index, tally_member, reply_count;

inline merge_incarnations(target, source) {
  for (vector_index : 0 .. RESTARTABLE_COUNT - 1) {
    if
    :: INCARNATION(source, vector_index) > INCARNATION(target, vector_index) ->
       target = (target & ~(3 << (2 * vector_index))) | (source & (3 << (2 * vector_index)))
    :: else
    fi
  }
}

#define IS_COUNTED(replica, tally) HAS(log_replica[replica].counted_in, tally)

#define SUPERSEDES(sender, tally, replica)                         \
  (replica < RESTARTABLE_COUNT && IS_COUNTED(replica, tally) &&    \
   INCARNATION(log_replica[sender].incarnations, replica) >        \
   INCARNATION(tally_incarnations[tally], replica))
#define SUPERSEDES_ANY(sender, tally)                              \
  (SUPERSEDES(sender, tally, 0) || SUPERSEDES(sender, tally, 1) || \
   SUPERSEDES(sender, tally, 2) || SUPERSEDES(sender, tally, 3))

inline remove_reply(replica, tally) {
  log_replica[replica].counted_in = log_replica[replica].counted_in & ~BIT(tally)
}

/* Adds the reply of `sender` to `tally`, drops superseded replies and sets reply_count.
 * A reply is counted when it is sent. Delaying it adds no behaviour, because the replies that
 * remain in a tally do not depend on their order. */
inline count_reply(tally, sender) {
  for (tally_member : 0 .. RESTARTABLE_COUNT - 1) {
    if
    :: SUPERSEDES(sender, tally, tally_member) && !REMOVED(R3) -> remove_reply(tally_member, tally)
    :: else
    fi
  }
  merge_incarnations(tally_incarnations[tally], log_replica[sender].incarnations);
  if
  :: REMOVED(R3) || INCARNATION(log_replica[sender].incarnations, sender) ==
                    INCARNATION(tally_incarnations[tally], sender) ->
     log_replica[sender].counted_in = log_replica[sender].counted_in | BIT(tally)
  :: else
  fi;
  reply_count = IS_COUNTED(0, tally) + IS_COUNTED(1, tally) + IS_COUNTED(2, tally) +
                IS_COUNTED(3, tally) + IS_COUNTED(4, tally) + IS_COUNTED(5, tally)
}

inline clear_tally(tally) {
  for (tally_member : 0 .. REPLICA_COUNT - 1) { remove_reply(tally_member, tally) }
  tally_incarnations[tally] = 0
}
