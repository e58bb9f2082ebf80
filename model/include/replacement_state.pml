/* The replicas of one log over several membership versions, and quorum counting (R3). */

/* Step s makes version s + 2 and assigns index s % REPLACED_INDEX_COUNT. At most three steps. */
#ifndef STEP_COUNT
#define STEP_COUNT 1
#endif
#ifndef REPLACED_INDEX_COUNT
#define REPLACED_INDEX_COUNT STEP_COUNT
#endif
#ifndef RESTART_LIMIT
#define RESTART_LIMIT 0
#endif

mtype = {
  M1_FILTER, M5_DURABLE, M1_SYNC, M3_INCARNATION, M3_FOUR_PEERS, M3_ACTIVE_PEERS, M3_SUPERSEDED, M3_RESUME,
  M3_ADOPTION, M3_SILENT, M3_COPY, M3_MERGE, M3_CONFIRMED_REPLY, M3_CONFIRMED_TAKEOVER,
  M3_REPEATED_QUERY, M3_OLD_INCARNATION
};

/* Replica s < STEP_COUNT is the one that step s assigns. The six of version 1 follow. */
#define ASSIGNMENT_COUNT (STEP_COUNT + REPLICA_COUNT)
#define IS_PROMOTED(id) ((id) < STEP_COUNT)
#define INDEX_OF(id) (IS_PROMOTED(id) -> (id) % REPLACED_INDEX_COUNT : (id) - STEP_COUNT)
#define ASSIGNED_VERSION(id) (IS_PROMOTED(id) -> (id) + 2 : 1)
#define RETIRED_VERSION(id)                            \
  (IS_PROMOTED(id) -> (id) + 2 + REPLACED_INDEX_COUNT  \
                    : (INDEX_OF(id) < REPLACED_INDEX_COUNT -> INDEX_OF(id) + 2 : 255))
#define IS_MEMBER(id, version) (ASSIGNED_VERSION(id) <= (version) && (version) < RETIRED_VERSION(id))

#define PEERS 1
#define PROMOTED 2
#define REPLACED 4
#define ROLE_OF(id) \
  (IS_PROMOTED(id) -> PROMOTED : (INDEX_OF(id) < REPLACED_INDEX_COUNT -> REPLACED : PEERS))

/* An incarnation vector has four bits for each index: the assignment version, then the count. */
#define INCARNATION(vector, index) (((vector) >> (4 * (index))) & 15)
#define AS_VECTOR(incarnation, index) ((incarnation) << (4 * (index)))
#define FIRST_INCARNATION(id) (REMOVED(M3_INCARNATION) -> 0 : 4 * (ASSIGNED_VERSION(id) - 1))
#define OWN_INCARNATION(id) INCARNATION(replica[id].incarnations, INDEX_OF(id))

#define ACTIVE 0
#define QUERYING 1
#define TAKING_OVER 2  /* M3: registers count 0 with four active peers. */
#define REGISTERING 3
#define UNASSIGNED 4
#define IS_RESTARTING(id) (replica[id].phase != ACTIVE && replica[id].phase != UNASSIGNED)

#define INTACT 0
#define ROLLED_BACK 1
#define WIPED 2
#define UNUSED 3  /* Empty, but not lost: the retired node holds the state. */
#define AS_NON_EMPTY(disk) (disk == UNUSED -> INTACT : MIN(disk, ROLLED_BACK))

typedef Replica {
  unsigned phase : 3;
  unsigned disk : 2;
  unsigned version : 3 = 1;
  unsigned has_entry : 1;
  /* History: the lowest version at which it was active without the chosen entry, or 0. */
  unsigned lagged_version : 3;
  unsigned counted_in : 8;  /* The set of tallies that hold a reply of this replica. */
  unsigned incarnations : 24
};

Replica replica[ASSIGNMENT_COUNT];
#define SELF replica[self]

/* The replicas that a step or a restart has distinguished come first. The rest are interchangeable. */
#define NAMED_LIMIT (STEP_COUNT + REPLACED_INDEX_COUNT + RESTART_LIMIT)
byte named_count = STEP_COUNT + REPLACED_INDEX_COUNT;

byte latest_version = 1;
bool is_chosen;              /* History: someone has found the entry chosen. */
byte activated_version = 1;  /* History: the highest assignment version that has been active. */

/* Tally `id` counts the active peers in the exchange of replica `id`. */
#define ENTRY_TALLY NAMED_LIMIT
#define IS_COUNTED(id, tally) HAS(replica[id].counted_in, tally)
int tally_incarnations[NAMED_LIMIT + 1];

hidden byte vector_index, tally_member, reply_count;

inline merge_incarnations(target, source) {
  for (vector_index : 0 .. named_count - STEP_COUNT - 1) {
    if
    :: INCARNATION(source, vector_index) > INCARNATION(target, vector_index) ->
       target = (target & ~AS_VECTOR(15, vector_index)) | ((source) & AS_VECTOR(15, vector_index))
    :: else
    fi
  }
}

inline remove_reply(id, tally) { replica[id].counted_in = replica[id].counted_in & ~BIT(tally) }

#define IGNORES_R3(tally) \
  (REMOVED(M3_SUPERSEDED) && tally != ENTRY_TALLY && replica[tally].phase == TAKING_OVER)

/* Adds the reply of `sender` to `tally`, drops superseded replies and sets reply_count. A tally
 * holds one reply for each index. */
inline count_reply(tally, sender) {
  for (tally_member : 0 .. named_count - 1) {
    if
    :: INCARNATION(replica[sender].incarnations, INDEX_OF(tally_member)) >
           INCARNATION(tally_incarnations[tally], INDEX_OF(tally_member)) && !IGNORES_R3(tally) ||
       INDEX_OF(tally_member) == INDEX_OF(sender) &&
           OWN_INCARNATION(sender) >= INCARNATION(tally_incarnations[tally], INDEX_OF(sender)) ->
       remove_reply(tally_member, tally)
    :: else
    fi
  }
  merge_incarnations(tally_incarnations[tally], replica[sender].incarnations);
  if
  :: OWN_INCARNATION(sender) == INCARNATION(tally_incarnations[tally], INDEX_OF(sender)) ->
     replica[sender].counted_in = replica[sender].counted_in | BIT(tally)
  :: else
  fi;
  reply_count = 0;
  for (tally_member : 0 .. ASSIGNMENT_COUNT - 1) {
    reply_count = reply_count + IS_COUNTED(tally_member, tally)
  }
}

inline clear_tally(tally) {
  for (tally_member : 0 .. ASSIGNMENT_COUNT - 1) { remove_reply(tally_member, tally) }
  tally_incarnations[tally] = 0
}
