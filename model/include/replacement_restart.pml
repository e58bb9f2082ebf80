/* Promotion (M3) and restart (R1, R2, R4) of log replicas with membership versions. */

/* The set of disk states that a restart may find. */
#define INTACT_DISKS BIT(INTACT)
#define ROLLED_BACK_DISKS BIT(ROLLED_BACK)
#define NON_EMPTY_DISKS (BIT(INTACT) | BIT(ROLLED_BACK))
#define ALL_DISKS (NON_EMPTY_DISKS | BIT(WIPED))
#ifndef DISK_STATES
#define DISK_STATES ROLLED_BACK_DISKS
#endif
/* Whether nothing else happens between the first and the last reply of an R1 exchange. The exchange
 * with four peers (M3) is isolated only with HANDS_OVER. */
#ifndef ISOLATES_EXCHANGES
#define ISOLATES_EXCHANGES 0
#endif
/* The set of replicas that may restart. */
#define ALL_ROLES (PEERS | PROMOTED | REPLACED)
#define FIRST_ROLES (PEERS | REPLACED)
#ifndef RESTARTED_ROLES
#define RESTARTED_ROLES PEERS
#endif
/* Whether restarting replicas answer. With fewer than three restarts, R4 adds nothing to R1. */
#ifndef COLD_STARTS
#define COLD_STARTS 0
#endif
/* Whether a replica adopts a version while its exchange holds replies. That differs from adopting
 * before the exchange only in that more peers know its incarnation. */
#ifndef INTERRUPTS_EXCHANGES
#define INTERRUPTS_EXCHANGES 0
#endif
/* Whether the membership lists the retired node (M8). Otherwise the promoted replica counts as lost.
 * Requires one step. */
#ifndef HANDS_OVER
#define HANDS_OVER 0
#endif
/* Whether all restarts happen after the entry is chosen, with no reply between them. */
#ifndef RESTARTS_AT_ONCE
#define RESTARTS_AT_ONCE 0
#endif
#define FAULT_LIMIT 3
#define PEER_QUORUM 3

/* What a restarting replica has learnt from one exchange. The two sets are of repliers. */
typedef Exchange {
  unsigned has_entry : 1;
  unsigned restarting : 8;
  unsigned wiped : 8;
  unsigned incarnations : 24
};

Exchange exchange[NAMED_LIMIT];
byte restart_count;
byte isolated_requesters;  /* The set of the one replica whose isolated exchange is running. */
#define IS_SUSPENDED (isolated_requesters != 0)

typedef Handover {
  /* The memory of the promoted replica's process. */
  unsigned has_copy : 1;
  unsigned is_copy_active : 1;
  unsigned copied_incarnation : 2;
  unsigned continues_replica : 1;
  unsigned is_copy_outdated : 1;  /* The process that gave the copy has ended. */
  unsigned was_copied : 1         /* The memory of the retired node's process. */
};

Handover handover;
#define SUCCESSOR_ID 0
#define PREDECESSOR_ID 1
#define SUCCESSOR replica[SUCCESSOR_ID]
#define PREDECESSOR replica[PREDECESSOR_ID]
#define IS_TAKEOVER_MARKED (OWN_INCARNATION(SUCCESSOR_ID) > FIRST_INCARNATION(SUCCESSOR_ID))
#define HAS_CONFIRMED_COPY(removed_rule) \
  (handover.has_copy && (!handover.is_copy_outdated || REMOVED(removed_rule)))

inline forget_copy() {
  handover.has_copy = false;
  handover.is_copy_active = false;
  handover.copied_incarnation = 0;
  handover.is_copy_outdated = false
}

#define REQUESTER replica[requester]
#define EXCHANGE exchange[requester]
#define WITH_MEMBER(set, member, is_member) (((set) & ~BIT(member)) | ((is_member) << (member)))

hidden byte peer, restarted, is_first_start, is_answer_for_predecessor, own_incarnation;
hidden int registered_vector;

inline discard_replies(id) {
  isolated_requesters = isolated_requesters & ~BIT(id);
  clear_tally(id);
  exchange[id].has_entry = false;
  exchange[id].restarting = 0;
  exchange[id].wiped = 0;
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

/* Only the replicas of the latest version count towards the limit. A retired node and its successor
 * count as one until the successor has been active. */
#define HAS_LOST_DISK(id) (replica[id].disk == ROLLED_BACK || replica[id].disk == WIPED)
#define IS_HANDING_OVER (HANDS_OVER && activated_version < latest_version)
#define IS_FAULTY(id) HAS(faulty_replicas, id)
short faulty_replicas;
byte faulty_count;

inline count_faulty_replicas() {
  faulty_replicas = 0;
  faulty_count = 0;
  for (peer : 0 .. named_count - 1) {
    if
    :: IS_MEMBER(peer, latest_version) &&
       (HAS_LOST_DISK(peer) || (peer == SUCCESSOR_ID && IS_HANDING_OVER && HAS_LOST_DISK(PREDECESSOR_ID))) ->
       faulty_replicas = faulty_replicas | BIT(peer);
       faulty_count++
    :: else
    fi
  }
  COVER(three_faulty_at_once, faulty_count == 3)
}

#define MAY_PROMOTE                                                     \
  (IS_PROMOTED(self) && ASSIGNED_VERSION(self) == latest_version + 1 && \
   (HANDS_OVER || faulty_count < FAULT_LIMIT))

/* Without a retired node, the replica skips its queries, because they can only find count 0. */
inline promote_replica() {
  latest_version++;
  SELF.version = latest_version;
  SELF.disk = (HANDS_OVER -> UNUSED : WIPED);
  SELF.incarnations = AS_VECTOR(FIRST_INCARNATION(self), INDEX_OF(self));
  SELF.phase = (HANDS_OVER -> QUERYING : TAKING_OVER)
}

/* A count has two bits. */
#define HAS_LAST_COUNT (RESTART_LIMIT > 3 && OWN_INCARNATION(self) == 3)

#define MAY_RESTART(disk_state)                                                              \
  (!HAS_LAST_COUNT &&                                                                        \
   HAS(DISK_STATES, disk_state) && restart_count < RESTART_LIMIT && SELF.phase != UNASSIGNED && \
   (RESTARTED_ROLES & ROLE_OF(self)) != 0 && (!RESTARTS_AT_ONCE || is_chosen) &&             \
   (disk_state == INTACT || IS_FAULTY(self) || faulty_count < FAULT_LIMIT ||                 \
    (!IS_MEMBER(self, latest_version) && (!IS_HANDING_OVER || IS_FAULTY(SUCCESSOR_ID)))))

/* A lost disk returns to the version of its assignment. */
inline lose_disk(disk_state) {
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
  :: restarted == SUCCESSOR_ID -> forget_copy(); handover.continues_replica = false
  :: restarted == PREDECESSOR_ID -> handover.is_copy_outdated = handover.has_copy; handover.was_copied = false
  :: else
  fi;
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
  fi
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
    is_count_used = is_count_used || HAS(exchange[peer].restarting, restarted)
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

/* M3. Before the takeover, the replica's state is that of the retired node. */
#define ANSWERS_FOR_PREDECESSOR (HANDS_OVER && self == SUCCESSOR_ID && !IS_TAKEOVER_MARKED)
#define IS_SILENT \
  (ANSWERS_FOR_PREDECESSOR && !HAS_CONFIRMED_COPY(M3_CONFIRMED_REPLY) && !REMOVED(M3_SILENT))
#define ANSWERS_AS_ACTIVE  \
  (SELF.phase == ACTIVE || \
   (self == SUCCESSOR_ID && (handover.is_copy_active || handover.continues_replica)))

/* M1. A peer at a lower version adopts the requester's. A peer at a higher one does not answer. */
#define MAY_RECEIVE_AT(request_version)                                  \
  (IS_MEMBER(self, request_version) &&                                   \
   (SELF.version == request_version ||                                   \
    (SELF.version < request_version -> MAY_ADOPT : REMOVED(M1_FILTER))))
#define COUNTS_RESTARTING_PEERS(id) \
  (COLD_STARTS && (replica[id].phase != TAKING_OVER || REMOVED(M3_ACTIVE_PEERS)))
#define MAY_ANSWER(id)                                                                             \
  (IS_RESTARTING(id) && INDEX_OF(id) != INDEX_OF(self) && MAY_RECEIVE_AT(replica[id].version) &&   \
   (ANSWERS_AS_ACTIVE || (IS_RESTARTING(self) && COUNTS_RESTARTING_PEERS(id))) && !IS_SILENT &&    \
   (isolated_requesters & ~BIT(id)) == 0 && (!IS_COUNTED(self, id) || self < named_count))
#define MAY_REQUEST(id)                 \
  (IS_MEMBER(id, replica[id].version) && \
   (!RESTARTS_AT_ONCE || restart_count == 0 || restart_count == RESTART_LIMIT))
#define REQUESTER_OPTION(id) \
  :: id < named_count && MAY_REQUEST((id % NAMED_LIMIT)) && MAY_ANSWER((id % NAMED_LIMIT)) -> requester = id

inline set_own_incarnation(incarnation) {
  if
  :: is_answer_for_predecessor -> SELF.incarnations = (SELF.incarnations & ~15) | incarnation
  :: else
  fi
}

inline answer_requester() {
  adopt_version(REQUESTER.version);
  isolated_requesters =
      (ISOLATES_EXCHANGES && (REQUESTER.phase != TAKING_OVER || HANDS_OVER)) << requester;
  if
  :: REQUESTER.phase != QUERYING ->
     registered_vector = AS_VECTOR(OWN_INCARNATION(requester), INDEX_OF(requester));
     merge_incarnations(SELF.incarnations, registered_vector)
  :: else
  fi;
  is_answer_for_predecessor = ANSWERS_FOR_PREDECESSOR && !REMOVED(M3_OLD_INCARNATION);
  own_incarnation = OWN_INCARNATION(self);
  set_own_incarnation(handover.copied_incarnation);
  /* What a replica learns before its last exchange can only help it. */
  if
  :: REQUESTER.phase == TAKING_OVER && !REMOVED(M3_ACTIVE_PEERS) ->
     EXCHANGE.has_entry = EXCHANGE.has_entry || (SELF.has_entry && HANDS_OVER && !REMOVED(M3_MERGE))
  :: else ->
     EXCHANGE.has_entry = EXCHANGE.has_entry || (SELF.has_entry && REQUESTER.phase == REGISTERING);
     /* R4 also counts a running process that R3 finds superseded by a promotion. */
     EXCHANGE.restarting = WITH_MEMBER(EXCHANGE.restarting, self,
                                       !ANSWERS_AS_ACTIVE || (COLD_STARTS && ROLE_OF(self) != PEERS));
     EXCHANGE.wiped = WITH_MEMBER(EXCHANGE.wiped, self, SELF.disk >= WIPED);
     merge_incarnations(EXCHANGE.incarnations, SELF.incarnations)
  fi;
  /* R3 applies among active peers only: a peer that has lost its disk always looks superseded. */
  if
  :: ANSWERS_AS_ACTIVE -> count_reply(requester, self)
  :: else
  fi;
  set_own_incarnation(own_incarnation)
}

hidden byte peer_count, active_count, non_empty_count, is_exchange_complete;

/* R1, R4 and M3. Within three restarts, R4 is safe without repeating its exchange. */
inline evaluate_exchange() {
  peer_count = 0;
  active_count = 0;
  non_empty_count = (REQUESTER.disk < WIPED);
  for (peer : 0 .. ASSIGNMENT_COUNT - 1) {
    if
    :: IS_COUNTED(peer, requester) || HAS(EXCHANGE.restarting, peer) ->
       peer_count++;
       active_count = active_count + IS_COUNTED(peer, requester);
       non_empty_count = non_empty_count + !HAS(EXCHANGE.wiped, peer)
    :: else
    fi
  }
  if
  :: REQUESTER.phase == TAKING_OVER ->
     is_exchange_complete =
         (REMOVED(M3_ACTIVE_PEERS) -> peer_count : active_count) >= QUORUM - REMOVED(M3_FOUR_PEERS)
  :: else ->
     is_exchange_complete = active_count >= PEER_QUORUM ||
                            (peer_count == REPLICA_COUNT - 1 && non_empty_count >= 3)
  fi
}

#define REPORTED_INCARNATION INCARNATION(EXCHANGE.incarnations, INDEX_OF(requester))
#define HIGHEST_INCARNATION MAX(OWN_INCARNATION(requester), REPORTED_INCARNATION)

hidden byte next_incarnation;

inline start_exchange(next_phase) {
  discard_replies(requester);
  handover.continues_replica = handover.continues_replica && requester != SUCCESSOR_ID;
  REQUESTER.phase = next_phase
}

/* M3. A count above 0 marks the takeover. */
#define HAS_TAKEN_OVER \
  (!IS_PROMOTED(requester) || HIGHEST_INCARNATION > FIRST_INCARNATION(requester) || REMOVED(M3_RESUME))

/* R1. Count 1 is reserved for a handover. Without one, the count of a promoted replica matters only
 * if it restarts. */
inline raise_incarnation() {
  assert(HIGHEST_INCARNATION % 4 < 3 || (HANDS_OVER && requester == SUCCESSOR_ID));
  next_incarnation =
      HIGHEST_INCARNATION + ((RESTARTED_ROLES & ROLE_OF(requester)) != 0 || REMOVED(M3_INCARNATION));
  if
  :: HANDS_OVER && requester == SUCCESSOR_ID ->
     next_incarnation = HIGHEST_INCARNATION + 2 - HAS_TAKEN_OVER;
     REQUESTER.disk = (HAS_TAKEN_OVER -> REQUESTER.disk : AS_NON_EMPTY(REQUESTER.disk));
     REQUESTER.has_entry = REQUESTER.has_entry || EXCHANGE.has_entry;
     forget_copy()
  :: else
  fi;
  registered_vector = AS_VECTOR(next_incarnation, INDEX_OF(requester));
  merge_incarnations(REQUESTER.incarnations, registered_vector);
  start_exchange(REGISTERING)
}

/* R2. */
inline activate_replica() {
  COVER(activated_by_cold_start, active_count < PEER_QUORUM);
  COVER(third_lost_peer_restarted_through_successor,
        faulty_count == 3 && IS_COUNTED(SUCCESSOR_ID, requester) && IS_RESTARTING(SUCCESSOR_ID) &&
        !IS_FAULTY(SUCCESSOR_ID) && peer_count == PEER_QUORUM && is_chosen);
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
