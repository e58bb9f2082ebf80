/* Promotion (M3) and restart (R1, R2, R4) of log replicas with membership versions. */

/* The set of disk states that a restart may find. */
#define ROLLED_BACK_DISKS BIT(ROLLED_BACK)
#define NON_EMPTY_DISKS (BIT(INTACT) | BIT(ROLLED_BACK))
#define ALL_DISKS (NON_EMPTY_DISKS | BIT(WIPED))
#ifndef DISK_STATES
#define DISK_STATES ROLLED_BACK_DISKS
#endif
/* Whether nothing else happens between the first and the last reply of an R1 exchange. The exchange
 * of M3 is always interleaved. */
#ifndef ISOLATES_EXCHANGES
#define ISOLATES_EXCHANGES 0
#endif
/* The set of replicas that may restart. */
#define ALL_ROLES (PEERS | PROMOTED | REPLACED)
#define FIRST_ROLES (PEERS | REPLACED)
#ifndef RESTARTED_ROLES
#define RESTARTED_ROLES PEERS
#endif
/* Whether restarting replicas answer. Unless one of them has an intact disk, R4 adds nothing to R1. */
#ifndef COLD_STARTS
#define COLD_STARTS 0
#endif
/* Whether a replica adopts a version while its exchange holds replies. That differs from adopting
 * before the exchange only in that more peers know its incarnation. */
#ifndef INTERRUPTS_EXCHANGES
#define INTERRUPTS_EXCHANGES 0
#endif
#define FAULT_LIMIT 3
#define PEER_QUORUM 3

/* What a restarting replica has learnt from one exchange. The three sets are of repliers. */
typedef Exchange {
  unsigned has_entry : 1;
  unsigned restarting : 8;
  unsigned wiped : 8;
  unsigned rolled_back : 8;  /* History: disks that look intact but were not, at some time. */
  unsigned incarnations : 24
};

Exchange exchange[NAMED_LIMIT];
byte restart_count;
byte isolated_requesters;  /* The set of the one replica whose isolated exchange is running. */
#define IS_SUSPENDED (isolated_requesters != 0)

#define REQUESTER replica[requester]
#define EXCHANGE exchange[requester]
#define WITH_MEMBER(set, member, is_member) (((set) & ~BIT(member)) | ((is_member) << (member)))

hidden byte peer, restarted, is_first_start;
hidden int registered_vector;

inline discard_replies(id) {
  isolated_requesters = isolated_requesters & ~BIT(id);
  clear_tally(id);
  exchange[id].has_entry = false;
  exchange[id].restarting = 0;
  exchange[id].wiped = 0;
  exchange[id].rolled_back = 0;
  exchange[id].incarnations = 0
}

#define HOLDS_REPLY(id, tally) \
  (id < ASSIGNMENT_COUNT &&    \
   (IS_COUNTED(id % ASSIGNMENT_COUNT, tally) || HAS(exchange[tally].restarting, id)))
#define MAY_ADOPT                                                                                   \
  (INTERRUPTS_EXCHANGES || SELF.phase == ACTIVE ||                                                  \
   !(HOLDS_REPLY(0, self) || HOLDS_REPLY(1, self) || HOLDS_REPLY(2, self) || HOLDS_REPLY(3, self) || \
     HOLDS_REPLY(4, self) || HOLDS_REPLY(5, self) || HOLDS_REPLY(6, self) || HOLDS_REPLY(7, self)))

/* M3. */
inline adopt_version(new_version) {
  if
  :: new_version > SELF.version && IS_RESTARTING(self) && !REMOVED(M3_ADOPTION) -> discard_replies(self)
  :: else
  fi;
  SELF.version = MAX(SELF.version, new_version)
}

/* ---- Promotion and restart ---- */

/* Only the replicas of the latest version count towards the limit. */
#define IS_FAULTY(id) \
  (id < named_count && IS_MEMBER(id, latest_version) && replica[(id) % ASSIGNMENT_COUNT].disk != INTACT)
#define FAULTY_COUNT                                            \
  (IS_FAULTY(0) + IS_FAULTY(1) + IS_FAULTY(2) + IS_FAULTY(3) +  \
   IS_FAULTY(4) + IS_FAULTY(5) + IS_FAULTY(6))

#define MAY_PROMOTE \
  (IS_PROMOTED(self) && ASSIGNED_VERSION(self) == latest_version + 1 && FAULTY_COUNT < FAULT_LIMIT)

/* The replica skips its queries, because they can only find count 0. */
inline promote_replica() {
  latest_version++;
  SELF.version = latest_version;
  SELF.disk = WIPED;
  SELF.incarnations = AS_VECTOR(FIRST_INCARNATION(self), INDEX_OF(self));
  SELF.phase = TAKING_OVER
}

#define MAY_RESTART(disk_state)                                                              \
  (HAS(DISK_STATES, disk_state) && restart_count < RESTART_LIMIT && SELF.phase != UNASSIGNED && \
   (RESTARTED_ROLES & ROLE_OF(self)) != 0 && \
   (disk_state == INTACT || IS_FAULTY(self) || !IS_MEMBER(self, latest_version) ||           \
    FAULTY_COUNT < FAULT_LIMIT))

/* A lost disk returns to the version of its assignment, and counts as faulty in every exchange that
 * holds its reply. */
inline lose_disk(disk_state) {
  for (peer : 0 .. named_count - 1) {
    if
    :: COLD_STARTS && HOLDS_REPLY(restarted, peer) && replica[peer].phase != TAKING_OVER ->
       exchange[peer].rolled_back = exchange[peer].rolled_back | BIT(restarted)
    :: else
    fi
  }
  replica[restarted].disk = disk_state;
  replica[restarted].version = ASSIGNED_VERSION(restarted);
  replica[restarted].has_entry = false;
  replica[restarted].incarnations = AS_VECTOR(FIRST_INCARNATION(restarted), INDEX_OF(restarted))
}

inline restart_replica(disk_state) {
  restart_count++;
  restarted = MIN(self, named_count);
  c_code {
    struct Replica displaced = now.replica[restarted];
    now.replica[restarted] = now.replica[PClusterProcess->self];
    now.replica[PClusterProcess->self] = displaced;
  }
  named_count = MAX(named_count, restarted + 1);
  is_first_start = !IS_PROMOTED(restarted) && OWN_INCARNATION(restarted) == 0;
  discard_replies(restarted);
  replica[restarted].phase = QUERYING;
  if
  :: disk_state != INTACT -> lose_disk(disk_state)
  :: disk_state == INTACT && REMOVED(M5_DURABLE) ->
     replica[restarted].version = ASSIGNED_VERSION(restarted)
  :: else
  fi;
  /* After the first start, the query can only find count 0. */
  if
  :: is_first_start ->
     replica[restarted].incarnations =
         replica[restarted].incarnations | AS_VECTOR(1, INDEX_OF(restarted));
     replica[restarted].phase = REGISTERING
  :: else
  fi;
  COVER(three_faulty_at_once, FAULTY_COUNT == 3)
}

hidden byte is_count_used, scanned_tally;
hidden int kept_bits;

#define IS_SUPERSEDED_IN(tally)                                                                 \
  (IS_COUNTED(restarted, tally) &&                                                              \
   (replica[restarted].phase != ACTIVE ||                                                       \
    INCARNATION(tally_incarnations[tally], INDEX_OF(restarted)) < OWN_INCARNATION(restarted)))

inline clear_unused_count() {
  is_count_used = replica[restarted].phase == QUERYING;
  for (scanned_tally : 0 .. ENTRY_TALLY) {
    is_count_used = is_count_used || IS_SUPERSEDED_IN(scanned_tally)
  }
  kept_bits = (is_count_used -> ~0 : ~AS_VECTOR(15, INDEX_OF(restarted)));
  for (scanned_tally : 0 .. ENTRY_TALLY) {
    tally_incarnations[scanned_tally] = tally_incarnations[scanned_tally] & kept_bits
  }
  for (peer : 0 .. ASSIGNMENT_COUNT - 1) {
    replica[peer].incarnations = replica[peer].incarnations & kept_bits
  }
  for (peer : 0 .. named_count - 1) {
    exchange[peer].incarnations = exchange[peer].incarnations & kept_bits;
    is_count_used =
        is_count_used || HAS(exchange[peer].restarting | exchange[peer].rolled_back, restarted)
  }
}

/* A peer's count matters only while a tally holds a superseded reply of that peer. Clearing it
 * merges states, and makes an active peer interchangeable again. */
inline clear_unused_counts() {
  restarted = named_count - 1;
  do
  :: ROLE_OF(restarted) == PEERS ->
     clear_unused_count();
     if
     :: restarted == named_count - 1 && !is_count_used && replica[restarted].phase == ACTIVE ->
        named_count--
     :: else
     fi;
     restarted--
  :: else -> break
  od
}

/* ---- Exchanges ---- */

/* M3. Before the takeover, a promoted replica and its predecessor could be the only link between
 * two sets of three peers. */
#define IS_SILENT                                                                     \
  (IS_PROMOTED(self) && (SELF.phase == QUERYING || SELF.phase == TAKING_OVER) &&      \
   OWN_INCARNATION(self) == FIRST_INCARNATION(self) && !REMOVED(M3_SILENT))

/* M1. A peer at a lower version adopts the requester's. A peer at a higher one does not answer. */
#define MAY_RECEIVE_AT(request_version)                                  \
  (IS_MEMBER(self, request_version) &&                                   \
   (SELF.version == request_version ||                                   \
    (SELF.version < request_version -> MAY_ADOPT : REMOVED(M1_FILTER))))
#define COUNTS_RESTARTING_PEERS(id) \
  (COLD_STARTS && (replica[id].phase != TAKING_OVER || REMOVED(M3_ACTIVE_PEERS)))
#define MAY_ANSWER(id)                                                                             \
  (IS_RESTARTING(id) && INDEX_OF(id) != INDEX_OF(self) && MAY_RECEIVE_AT(replica[id].version) &&   \
   (SELF.phase == ACTIVE || (IS_RESTARTING(self) && COUNTS_RESTARTING_PEERS(id) && !IS_SILENT)) && \
   (isolated_requesters & ~BIT(id)) == 0 && (!IS_COUNTED(self, id) || self < named_count))
#define REQUESTER_OPTION(id) :: id < named_count && MAY_ANSWER((id % NAMED_LIMIT)) -> requester = id

inline answer_requester() {
  adopt_version(REQUESTER.version);
  isolated_requesters = (ISOLATES_EXCHANGES && REQUESTER.phase != TAKING_OVER) << requester;
  if
  :: REQUESTER.phase != QUERYING ->
     registered_vector = AS_VECTOR(OWN_INCARNATION(requester), INDEX_OF(requester));
     merge_incarnations(SELF.incarnations, registered_vector)
  :: else
  fi;
  /* What a replica learns before its last exchange can only help it. */
  if
  :: REQUESTER.phase == TAKING_OVER && !REMOVED(M3_ACTIVE_PEERS)
  :: else ->
     EXCHANGE.has_entry = EXCHANGE.has_entry || (SELF.has_entry && REQUESTER.phase == REGISTERING);
     EXCHANGE.restarting = WITH_MEMBER(EXCHANGE.restarting, self, SELF.phase != ACTIVE);
     EXCHANGE.wiped = WITH_MEMBER(EXCHANGE.wiped, self,
                                  SELF.disk == WIPED && !(REMOVED(M3_EMPTY) && IS_PROMOTED(self)));
     EXCHANGE.rolled_back = WITH_MEMBER(EXCHANGE.rolled_back, self, SELF.disk == ROLLED_BACK);
     merge_incarnations(EXCHANGE.incarnations, SELF.incarnations)
  fi;
  /* R3 applies among active peers only: a peer that has lost its disk always looks superseded. */
  if
  :: SELF.phase == ACTIVE -> count_reply(requester, self)
  :: else
  fi
}

hidden byte peer_count, active_count, non_empty_count, suspect_count, is_exchange_complete;

/* R1, R4 and M3. As in log_restart.pml, the environment lets a rolled-back disk take part in R4 only
 * with three intact ones. That must hold at the version of the exchange, not only at the latest. */
inline evaluate_exchange() {
  peer_count = 0;
  active_count = 0;
  non_empty_count = (REQUESTER.disk != WIPED);
  suspect_count = (REQUESTER.disk == ROLLED_BACK);
  for (peer : 0 .. ASSIGNMENT_COUNT - 1) {
    if
    :: IS_COUNTED(peer, requester) || HAS(EXCHANGE.restarting, peer) ->
       peer_count++;
       active_count = active_count + IS_COUNTED(peer, requester);
       non_empty_count = non_empty_count + !HAS(EXCHANGE.wiped, peer);
       suspect_count = suspect_count + HAS(EXCHANGE.rolled_back & ~EXCHANGE.wiped, peer)
    :: else
    fi
  }
  if
  :: REQUESTER.phase == TAKING_OVER ->
     is_exchange_complete =
         (REMOVED(M3_ACTIVE_PEERS) -> peer_count : active_count) >= QUORUM - REMOVED(M3_FOUR_PEERS)
  :: else ->
     suspect_count = (REMOVED(R4_RETIRED) && REQUESTER.version < latest_version -> 0 : suspect_count);
     is_exchange_complete = active_count >= PEER_QUORUM ||
                            (peer_count >= PEER_QUORUM && non_empty_count - suspect_count >= 3)
  fi
}

#define REPORTED_INCARNATION INCARNATION(EXCHANGE.incarnations, INDEX_OF(requester))
#define HIGHEST_INCARNATION MAX(OWN_INCARNATION(requester), REPORTED_INCARNATION)

hidden byte next_incarnation;

inline start_exchange(next_phase) {
  discard_replies(requester);
  REQUESTER.phase = next_phase
}

/* R1. The count of a promoted replica matters only if it restarts. */
inline raise_incarnation() {
  assert(HIGHEST_INCARNATION % 4 < 3);
  next_incarnation =
      HIGHEST_INCARNATION + ((RESTARTED_ROLES & ROLE_OF(requester)) != 0 || REMOVED(M3_INCARNATION));
  registered_vector = AS_VECTOR(next_incarnation, INDEX_OF(requester));
  merge_incarnations(REQUESTER.incarnations, registered_vector);
  start_exchange(REGISTERING)
}

/* R2. */
inline activate_replica() {
  COVER(activated_by_cold_start, active_count < PEER_QUORUM);
  COVER(activated_at_old_version, REQUESTER.version < latest_version);
  COVER(entry_recovered, is_chosen && !REQUESTER.has_entry && EXCHANGE.has_entry);
  COVER(last_promotion_activated, requester == STEP_COUNT - 1);
  COVER(promoted_replica_restarted, IS_PROMOTED(requester) && OWN_INCARNATION(requester) % 4 == 2);
  REQUESTER.has_entry = REQUESTER.has_entry || EXCHANGE.has_entry;
  merge_incarnations(REQUESTER.incarnations, EXCHANGE.incarnations);
  REQUESTER.disk = INTACT;
  activated_version = MAX(activated_version, ASSIGNED_VERSION(requester));
  start_exchange(ACTIVE)
}

/* M3. A count above 0 shows that four active peers have registered the assignment. */
#define HAS_TAKEN_OVER \
  (!IS_PROMOTED(requester) || HIGHEST_INCARNATION > FIRST_INCARNATION(requester) || REMOVED(M3_RESUME))

/* Ends the exchange of `requester` if it has enough replies. */
inline advance_restart() {
  evaluate_exchange();
  if
  :: !is_exchange_complete
  :: else ->
     if
     :: REQUESTER.phase == QUERYING && !HAS_TAKEN_OVER -> start_exchange(TAKING_OVER)
     :: REQUESTER.phase == QUERYING && HAS_TAKEN_OVER || REQUESTER.phase == TAKING_OVER ->
        raise_incarnation()
     :: REQUESTER.phase == REGISTERING && REPORTED_INCARNATION > OWN_INCARNATION(requester) ->
        start_exchange(QUERYING)
     :: else -> activate_replica()
     fi
  fi
}
