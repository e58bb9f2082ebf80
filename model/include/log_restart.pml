/* Log replica restart (R1, R2, R4). */

#ifndef LOG_RESTART_LIMIT
#define LOG_RESTART_LIMIT RESTARTABLE_COUNT
#endif
/* Whether a restart may also find an intact disk. A rolled-back one stands for a wiped one too: it
 * has lost as much, and within the limit R4 treats them alike. */
#ifndef ALL_DISK_STATES
#define ALL_DISK_STATES 0
#endif
/* Otherwise, how many of the first restarts find an intact disk. */
#ifndef INTACT_RESTART_COUNT
#define INTACT_RESTART_COUNT 0
#endif
/* Whether nothing else happens between the first and the last reply of an exchange. This leaves out
 * interleavings, and makes three restarts, or restarts together with votes, small enough. */
#ifndef ISOLATES_EXCHANGES
#define ISOLATES_EXCHANGES 0
#endif
/* This many different replicas restart before any exchange. With 4, one of them needs R4. */
#ifndef INITIAL_RESTART_COUNT
#define INITIAL_RESTART_COUNT 0
#endif
#define FAULT_LIMIT 3
#define PEER_QUORUM (3 - REMOVED(R1_THREE_PEERS))
#define COLD_START_QUORUM (5 - REMOVED(R4_ALL_PEERS))

/* What a restarting replica has learnt from one exchange. */
typedef Exchange {
  unsigned promise : 3;
  unsigned log : 15;
  unsigned incarnations : 8;
  unsigned inactive : 4  /* The set of repliers that were restarting, or are superseded. */
};

Exchange exchange[2 * RESTARTABLE_COUNT + 1];
byte log_restart_count;
byte isolated_requesters;  /* The set of the one replica whose isolated exchange is running. */
#define IS_SUSPENDED (isolated_requesters != 0)

/* The replicas that have restarted have the indexes below this one. The others are interchangeable. */
byte restarted_count;

#define TALLY_OF(replica) RESTART_TALLY(replica, log_replica[replica].phase)
#define EXCHANGE_OF(replica) exchange[TALLY_OF(replica) - RESTART_TALLY(0, QUERYING)]
#define WITH_MEMBER(set, member, is_member) (((set) & ~BIT(member)) | ((is_member) << (member)))
#define IS_FAULTY(replica) (log_replica[replica].disk != INTACT)
#define FAULTY_COUNT (IS_FAULTY(0) + IS_FAULTY(1) + IS_FAULTY(2) + IS_FAULTY(3))

/* The random id of an exchange makes earlier replies unusable. */
inline discard_replies(replica) {
  isolated_requesters = 0;
  if
  :: log_replica[replica].phase != ACTIVE && !REMOVED(R1_RANDOM_ID) ->
     clear_tally(TALLY_OF(replica));
     EXCHANGE_OF(replica).promise = 0;
     EXCHANGE_OF(replica).log = 0;
     EXCHANGE_OF(replica).incarnations = 0;
     EXCHANGE_OF(replica).inactive = 0
  :: else
  fi
}

#define NEXT_DISK_STATE (log_restart_count < INTACT_RESTART_COUNT -> INTACT : ROLLED_BACK)
#define MAY_RESTART(disk_state)                                             \
  ((self < restarted_count || restarted_count < RESTARTABLE_COUNT) &&       \
   log_restart_count < LOG_RESTART_LIMIT &&                                 \
   (self >= restarted_count || restarted_count >= INITIAL_RESTART_COUNT) && \
   (ALL_DISK_STATES || disk_state == NEXT_DISK_STATE) &&                    \
   (disk_state == INTACT || IS_FAULTY(self) || FAULTY_COUNT < FAULT_LIMIT))

hidden byte restarted, peer;

/* A rolled-back disk returns to the initial state. */
inline restart_log_replica(disk_state) {
  log_restart_count++;
  restarted = MIN(self, restarted_count);
  c_code {
    struct LogReplica displaced = now.log_replica[restarted];
    now.log_replica[restarted] = now.log_replica[PLogReplicaProcess->_pid];
    now.log_replica[PLogReplicaProcess->_pid] = displaced;
  }
  discard_replies(restarted);
  log_replica[restarted].phase = QUERYING;
  if
  :: disk_state != INTACT ->
     log_replica[restarted].disk = disk_state;
     log_replica[restarted].promise = 1;
     log_replica[restarted].log = 0;
     log_replica[restarted].chosen_length = 0;
     log_replica[restarted].incarnations = 0
  :: else
  fi;
  /* At a replica's first restart, the query can only return incarnation 0. */
  if
  :: restarted == restarted_count ->
     restarted_count++;
     log_replica[restarted].incarnations = log_replica[restarted].incarnations | BIT(2 * restarted);
     log_replica[restarted].phase = REGISTERING
  :: else
  fi;
  COVER(three_faulty_at_once, FAULTY_COUNT == 3)
}

hidden byte is_settled, scanned_tally;

/* After the last restart, incarnations matter only while a tally holds a superseded reply. Clearing
 * them makes all replicas interchangeable again. */
inline clear_unused_incarnations() {
  is_settled = restarted_count > 0 && log_restart_count == LOG_RESTART_LIMIT;
  for (restarted : 0 .. restarted_count - 1) {
    is_settled = is_settled && log_replica[restarted].phase == ACTIVE;
    for (scanned_tally : 0 .. is_settled * TALLY_COUNT - 1) {
      is_settled = is_settled && !SUPERSEDES(restarted, scanned_tally, restarted)
    }
  }
  if
  :: is_settled ->
     restarted_count = 0;
     for (restarted : 0 .. REPLICA_COUNT - 1) { log_replica[restarted].incarnations = 0 }
     for (scanned_tally : 0 .. TALLY_COUNT - 1) { tally_incarnations[scanned_tally] = 0 }
  :: else
  fi
}

#define MAY_ANSWER(requester)                                                                   \
  (requester < restarted_count && requester != self && log_replica[requester].phase != ACTIVE && \
   log_restart_count >= INITIAL_RESTART_COUNT && (isolated_requesters & ~BIT(requester)) == 0 && \
   (!IS_COUNTED(self, TALLY_OF(requester)) || self < restarted_count || REMOVED(R1_RANDOM_ID)))

hidden byte repliers;

/* This replica answers the current exchange of `requester`. */
inline answer_restarting_peer(requester) {
  isolated_requesters = ISOLATES_EXCHANGES << requester;
  if
  :: log_replica[requester].phase == REGISTERING ->
     if
     :: !REMOVED(R1_REGISTER) ->
        merge_incarnations(SELF.incarnations,
                           (log_replica[requester].incarnations & (3 << (2 * requester))))
     :: else
     fi;
     EXCHANGE_OF(requester).promise = MAX(EXCHANGE_OF(requester).promise, SELF.promise);
     if
     :: LAST_POSITION(SELF.log) > LAST_POSITION(EXCHANGE_OF(requester).log) ->
        EXCHANGE_OF(requester).log = SELF.log
     :: else
     fi
  :: else
  fi;
  EXCHANGE_OF(requester).inactive =
      WITH_MEMBER(EXCHANGE_OF(requester).inactive, self, SELF.phase != ACTIVE);
  merge_incarnations(EXCHANGE_OF(requester).incarnations, SELF.incarnations);
  repliers = BIT(self);
  for (peer : 0 .. restarted_count - 1) {
    repliers = repliers | (IS_COUNTED(peer, TALLY_OF(requester)) << peer)
  }
  if
  :: SELF.phase == ACTIVE -> count_reply(TALLY_OF(requester), self)
  :: else
  fi;
  /* A reply that R3 drops still counts for R4: a peer that has lost its disk looks superseded. */
  for (peer : 0 .. restarted_count - 1) {
    if
    :: HAS(repliers, peer) && !IS_COUNTED(peer, TALLY_OF(requester)) ->
       EXCHANGE_OF(requester).inactive = EXCHANGE_OF(requester).inactive | BIT(peer);
       log_replica[peer].counted_in = log_replica[peer].counted_in | BIT(TALLY_OF(requester))
    :: else
    fi
  }
}

hidden byte peer_count, active_count, is_exchange_complete;

/* R1 and R4. Nothing limits how many replicas never answer. */
inline evaluate_exchange(replica) {
  peer_count = 0;
  active_count = 0;
  for (peer : 0 .. REPLICA_COUNT - 1) {
    if
    :: IS_COUNTED(peer, TALLY_OF(replica)) ->
       peer_count++;
       active_count = active_count + !HAS(EXCHANGE_OF(replica).inactive, peer)
    :: else
    fi
  }
  is_exchange_complete = active_count >= PEER_QUORUM || peer_count >= COLD_START_QUORUM
}

hidden byte highest_incarnation;

/* R1. */
inline raise_incarnation(replica) {
  highest_incarnation = MAX(INCARNATION(log_replica[replica].incarnations, replica),
                            INCARNATION(EXCHANGE_OF(replica).incarnations, replica));
  highest_incarnation = (REMOVED(R1_RAISE) -> INCARNATION(log_replica[replica].incarnations, replica)
                                            : highest_incarnation);
  assert(highest_incarnation < 3);
  merge_incarnations(log_replica[replica].incarnations, ((highest_incarnation + 1) << (2 * replica)));
  COVER(second_incarnation, highest_incarnation == 1);
  discard_replies(replica);
  log_replica[replica].phase = REGISTERING
}

/* R2. */
inline activate_replica(replica) {
  COVER(activated_by_cold_start, active_count < 3);
  COVER(log_recovered, log_replica[replica].log == 0 && EXCHANGE_OF(replica).log != 0);
  if
  :: !REMOVED(R2_PROMISE) ->
     log_replica[replica].promise = MAX(log_replica[replica].promise, EXCHANGE_OF(replica).promise)
  :: else
  fi;
  if
  :: !REMOVED(R2_LOG) &&
     LAST_POSITION(EXCHANGE_OF(replica).log) > LAST_POSITION(log_replica[replica].log) ->
     log_replica[replica].log = EXCHANGE_OF(replica).log
  :: else
  fi;
  if
  :: !REMOVED(R2_INCARNATIONS) ->
     merge_incarnations(log_replica[replica].incarnations, EXCHANGE_OF(replica).incarnations)
  :: else
  fi;
  discard_replies(replica);
  log_replica[replica].phase = ACTIVE;
  log_replica[replica].disk = INTACT
}

/* Ends the current exchange of `replica` if it has enough replies. */
inline advance_restart(replica) {
  evaluate_exchange(replica);
  if
  :: !is_exchange_complete
  :: is_exchange_complete && log_replica[replica].phase == QUERYING -> raise_incarnation(replica)
  :: else ->
     if
     :: INCARNATION(EXCHANGE_OF(replica).incarnations, replica) >
        INCARNATION(log_replica[replica].incarnations, replica) ->
        discard_replies(replica);
        log_replica[replica].phase = QUERYING
     :: else -> activate_replica(replica)
     fi
  fi
}
