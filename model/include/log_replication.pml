/* Grants, appends, gossip and choosing (L1 to L5). */

/* The entries that a new owner sends: 1 for only its marker, or 2. */
#ifndef ENTRIES_PER_EPOCH
#define ENTRIES_PER_EPOCH 1
#endif
/* Whether replicas remember which entries they have copied as chosen. */
#ifndef TRACKS_CHOSEN_LENGTH
#define TRACKS_CHOSEN_LENGTH 0
#endif

hidden byte one_owner_per_epoch, chosen_entries_agree, owner_has_chosen_entries;

byte elected_candidates;
short highest_granted_log[CANDIDATE_COUNT + 1];

#define self _pid
#define SELF log_replica[self]
#define IS_SERVING(replica) (log_replica[replica].phase == ACTIVE || REMOVED(R2_WAIT))

/* ---- Choosing ---- */

hidden byte report_index, report_epoch, report_tally, cleared_index;
hidden short reported_log;

inline choose_reported_log() {
  REQUIRE(chosen_entries_agree, IS_PREFIX(chosen_log, reported_log));
  COVER(chosen_in_later_epoch, report_epoch > 1);
  COVER(chosen_in_third_epoch, report_epoch > 2);
  COVER(inherited_entry_chosen, LENGTH(chosen_log) == 0 && EPOCH_AT(reported_log, 1) < report_epoch);
  COVER(entry_discarded, report_epoch > 1 && !IS_PREFIX(owner_log[1], reported_log));
  COVER(chosen_with_new_incarnation, tally_incarnations[report_tally] != 0);
  chosen_log = reported_log;
  for (cleared_index : 0 .. REPLICA_COUNT - 1) { log_replica[cleared_index].was_behind = false }
  for (cleared_index : 1 .. report_index) {
    clear_tally(ENTRY_TALLY(EPOCH_AT(chosen_log, cleared_index), cleared_index))
  }
}

/* L3. One tally per entry stands for the owner and every replica that evaluates the rule. Losing a
 * report that supersedes no counted reply adds no behaviour, so such a report is counted in the
 * step that makes it true. The others (`may_supersede`) are separate steps. */
inline report_entries(may_supersede) {
  for (report_index : 1 .. LENGTH(SELF.log)) {
    reported_log = PREFIX(SELF.log, report_index);
    report_epoch = EPOCH_AT(SELF.log, report_index);
    report_tally = ENTRY_TALLY(report_epoch, report_index);
    if
    :: !IS_PREFIX(reported_log, chosen_log) &&
       (report_epoch == SELF.promise || REMOVED(L3_PROMISE) ||
        (REMOVED(L3_ENTRY_EPOCH) && IS_PREFIX(SELF.log, owner_log[SELF.promise]))) &&
       (may_supersede || !SUPERSEDES_ANY(self, report_tally)) ->
       count_reply(report_tally, self);
       if
       :: reply_count >= QUORUM - REMOVED(L3_QUORUM) -> choose_reported_log()
       :: else
       fi
    :: else
    fi
  }
}

/* ---- Election ---- */

inline become_owner(candidate) {
  REQUIRE(one_owner_per_epoch, owner_log[CANDIDATE_EPOCH(candidate)] == 0);
  owner_log[CANDIDATE_EPOCH(candidate)] =
      EXTEND(highest_granted_log[candidate], CANDIDATE_EPOCH(candidate));
  if
  :: ENTRIES_PER_EPOCH == 2 ->
     owner_log[CANDIDATE_EPOCH(candidate)] =
         EXTEND(owner_log[CANDIDATE_EPOCH(candidate)], CANDIDATE_EPOCH(candidate))
  :: else
  fi;
  elected_candidates = elected_candidates | BIT(candidate);
  highest_granted_log[candidate] = 0;
  clear_tally(GRANT_TALLY(candidate))
}

/* L4. */
inline count_grant(candidate) {
  if
  :: (REMOVED(L4_HIGHEST) -> LENGTH(SELF.log) > LENGTH(highest_granted_log[candidate])
                           : LAST_POSITION(SELF.log) > LAST_POSITION(highest_granted_log[candidate])) ->
     highest_granted_log[candidate] = SELF.log
  :: else
  fi;
  count_reply(GRANT_TALLY(candidate), self);
  if
  :: reply_count >= QUORUM - REMOVED(L4_QUORUM) -> become_owner(candidate)
  :: else
  fi
}

/* L1. */
#define MAY_GRANT(candidate)                            \
  (candidate < CANDIDATE_COUNT && IS_SERVING(self) &&   \
   CANDIDATE_EPOCH(candidate) + REMOVED(L1) > SELF.promise)

inline grant_epoch(candidate, is_reply_lost) {
  SELF.promise = CANDIDATE_EPOCH(candidate);
  if
  :: !is_reply_lost && !HAS(elected_candidates, candidate) -> count_grant(candidate)
  :: else
  fi
}

/* ---- Appends and gossip ---- */

/* Whether storing `offered` changes the log and keeps the prefix known to be chosen. */
#define MAY_STORE(offered)                \
  (!IS_PREFIX(offered, SELF.log) &&       \
   (REMOVED(L2_KEEP_CHOSEN) || IS_PREFIX(PREFIX(SELF.log, SELF.chosen_length), offered)))

/* L2. The owner of `epoch` sends its entry at `index`, which may be one that it inherited. */
#define MAY_APPEND(epoch, index)                                                     \
  ((epoch >= SELF.promise || REMOVED(L2_PROMISE)) &&                                 \
   (EPOCH_AT(SELF.log, index - 1) == EPOCH_AT(owner_log[epoch], index - 1) ||        \
    (REMOVED(L2_PREDECESSOR) && EPOCH_AT(SELF.log, index - 1) != 0)))

hidden short offered_log;

inline receive_append(epoch, index) {
  offered_log = EXTEND(PREFIX(SELF.log, index - 1), EPOCH_AT(owner_log[epoch], index));
  SELF.promise = (REMOVED(L2_RAISE) -> SELF.promise : MAX(SELF.promise, epoch));
  if
  :: MAY_STORE(offered_log) ->
     COVER(conflicting_entry_dropped, !IS_PREFIX(SELF.log, offered_log));
     SELF.log = offered_log
  :: else
  fi
}

/* L5. Any prefix of an owner's log may be, or may once have been, a peer's log. */
inline copy_from_peer(epoch, index) {
  offered_log = PREFIX(owner_log[epoch], index);
  if
  :: MAY_STORE(offered_log) &&
     (IS_PREFIX(offered_log, chosen_log) || LAST_POSITION(offered_log) > LAST_POSITION(SELF.log) ||
      REMOVED(L5_HIGHER) ||
      (REMOVED(L5_ALL_AT_ONCE) && LAST_POSITION(owner_log[epoch]) > LAST_POSITION(SELF.log))) ->
     COVER(copied_below_promise, EPOCH_AT(offered_log, index) < SELF.promise);
     SELF.log = offered_log;
     SELF.promise = (REMOVED(L5_RAISE) -> SELF.promise : MAX(SELF.promise, EPOCH_AT(offered_log, index)));
     if
     :: TRACKS_CHOSEN_LENGTH && IS_PREFIX(offered_log, chosen_log) -> SELF.chosen_length = index
     :: else
     fi
  :: else
  fi
}

/* Every owner of an epoch above the last chosen entry's has the chosen log. */
hidden byte checked_epoch;
inline check_owner_logs() {
  for (checked_epoch : LAST_ENTRY_EPOCH(chosen_log) + 1 .. LAST_EPOCH) {
    REQUIRE(owner_has_chosen_entries,
            owner_log[checked_epoch] == 0 || IS_PREFIX(chosen_log, owner_log[checked_epoch]))
  }
}
