/* The writers (W1 to W9). One process runs the steps of all of them. The model defines
 * `inline send_entry(slot)`, run after each append. */

/* The highest epoch that a writer may open on slot 0. */
#ifndef LAST_OPEN_EPOCH
#define LAST_OPEN_EPOCH 1
#endif
/* Whether a writer may skip entries of the other slot (T3). */
#ifndef SKIPS_ENTRIES
#define SKIPS_ENTRIES 0
#endif

/* Whether other steps may come between executing and binding. W1 matters only then. */
#ifndef DELAYS_BIND
#define DELAYS_BIND 0
#endif
#define EMPTY_ENTRIES (SEGMENT_RESTART_LIMIT > 0 || LATE_REQUESTS)

#define THIS_WRITER writer[owner]
#define OWN_SLOT SLOT_OF_WRITER(owner)
#define OTHER_SLOT (1 - OWN_SLOT)
#define MAY_RECEIVE(stamp) ((stamp) <= THIS_WRITER.version || REMOVED(M1_ENTRY))
#define IS_OWN(id) (writer_of[id] == owner)
#define APPLIED_COMMITS \
  (ENTRY(0, THIS_WRITER.applied[0]).committed | ENTRY(1, THIS_WRITER.applied[1]).committed)

hidden byte scanned, page, newest_version, newest_author, undecided, unappended, low_water;
hidden byte is_allowed, applied_attempts, changed_pages;

inline classify_own_attempts() {
  undecided = 0;
  unappended = 0;
  low_water = 0;
  for (scanned : 0 .. ATTEMPT_COUNT - 1) {
    if
    :: IS_OWN(scanned) ->
       undecided = undecided | (IS_UNDECIDED(scanned) << scanned);
       unappended = unappended | (IS_UNAPPENDED(scanned) << scanned);
       low_water = low_water | ((attempt[scanned].epoch == THIS_WRITER.epoch && THIS_WRITER.epoch != 0 &&
                                 (unappended == 0 || REMOVED(V4_LOW_WATER_MARK))) << scanned)
    :: else
    fi
  }
}

/* Finds the newest version of `page` among the attempts in `attempts`. */
inline find_newest_version(attempts) {
  newest_version = 0;
  newest_author = 0;
  for (scanned : 0 .. ATTEMPT_COUNT - 1) {
    if
    :: HAS(attempts, scanned) && WRITES_PAGE(scanned, page) &&
       attempt[scanned].base[page] >= newest_version ->
       newest_version = attempt[scanned].base[page] + 1;
       newest_author = scanned + 1
    :: else
    fi
  }
}

inline set_final_status(attempt_id, final_status) {
  attempt[attempt_id].status = final_status;
  if
  :: final_status == ABORTED && !LATE_REQUESTS ->
     attempt[attempt_id].base[0] = 0;
     attempt[attempt_id].base[1] = 0;
     attempt[attempt_id].author[0] = 0;
     attempt[attempt_id].author[1] = 0
  :: else
  fi;
  forget_acceptances(attempt_id)
}

#include "speculation.pml"

/* ---- Execute and bind ---- */

#define READS_PAGE(id, page) HAS(PAGES_OF(id) | read_pages[id], page)

inline execute(reads_undecided) {
  classify_own_attempts();
  for (page : 0 .. PAGE_COUNT - 1) {
    if
    :: reads_undecided -> find_newest_version((APPLIED_COMMITS | undecided)); include_speculation()
    :: else -> find_newest_version(APPLIED_COMMITS)
    fi;
    attempt[id].base[page] = (READS_PAGE(id, page) -> newest_version : 0);
    attempt[id].author[page] = (READS_PAGE(id, page) -> newest_author : 0)
  }
  attempt[id].status = EXECUTED
}

/* L4: the marker must be chosen. Applying it is how the writer finds out. */
#define OWNS_EPOCH                \
  (THIS_WRITER.epoch != 0 &&      \
   (ENTRY(OWN_SLOT, THIS_WRITER.applied[OWN_SLOT]).epoch == THIS_WRITER.epoch || REMOVED(L4_MARKER)))

/* W1. */
inline bind() {
  is_allowed = true;
  for (page : 0 .. PAGE_COUNT - 1) {
    find_newest_version((APPLIED_COMMITS | undecided));
    include_speculation();
    if
    :: HAS(PAGES_OF(id), page) ->
       is_allowed = is_allowed && (newest_version == attempt[id].base[page] || REMOVED(W1));
       attempt[id].base[page] = (is_allowed -> newest_version : attempt[id].base[page])
    :: else
    fi
  }
  if
  :: is_allowed -> attempt[id].status = VOTING; attempt[id].epoch = THIS_WRITER.epoch
  :: else -> set_final_status(id, ABORTED); COVER(bind_refused, true)
  fi
}

/* ---- Append ---- */

/* An entry of a deposed writer reaches no log. */
inline append_entry(attempts) {
  classify_own_attempts();
  if
  :: LAST_ENTRY(OWN_SLOT).epoch == THIS_WRITER.epoch ->
     add_entry(OWN_SLOT, THIS_WRITER.epoch, false, THIS_WRITER.applied[OTHER_SLOT], attempts, low_water);
     LAST_ENTRY(OWN_SLOT).stamp = THIS_WRITER.version;
     send_entry(OWN_SLOT)
  :: else -> COVER(deposed_writer_appends, true)
  fi
}

/* W2 to W4, W9. W8: a read-only attempt keeps its votes until it could be appended. */
inline finish_vote_round() {
  is_allowed = ACCEPTANCE_COUNT(id) >= QUORUM - REMOVED(W2) &&
               ((SOURCES_OF(id) & SPECULATED_ATTEMPTS) == 0 || REMOVED(W9_WAIT)) &&
               ((SOURCES_OF(id) & unappended) == 0 ||
                (written_pages[id] == 0 -> REMOVED(W8) : REMOVED(W3_ORDER)));
  for (scanned : 0 .. id - 1) {
    is_allowed = is_allowed && (REMOVED(W4) || !HAS(unappended, scanned) ||
                                (validated_pages[scanned] & written_pages[id]) == 0)
  }
  if
  :: is_allowed && written_pages[id] == 0 -> set_final_status(id, VALIDATED)
  :: is_allowed && written_pages[id] != 0 ->
     COVER(chain_appended, (SOURCES_OF(id) & undecided) != 0);
     set_final_status(id, APPENDED);
     append_entry(BIT(id))
  :: else
  fi
}

/* ---- Apply ---- */

/* S1 and W5. M1: a message that holds an entry has a version that reaches the entry's stamp. */
#define MAY_APPLY(slot)                                                                          \
  (THIS_WRITER.applied[slot] <                                                                   \
       (REMOVED(W5) && slot == OWN_SLOT -> commit_log[slot].appended : commit_log[slot].chosen) && \
   MAY_RECEIVE(ENTRY(slot, THIS_WRITER.applied[slot] + 1).stamp) &&                              \
   ENTRY(slot, THIS_WRITER.applied[slot] + 1).dependency <= THIS_WRITER.applied[1 - slot])

/* W7. A skip does not see the entry's pages, so it aborts every unappended attempt. A foreign marker
 * in the writer's own log tells it that its undecided attempts are not in the log. */
inline apply_entry(slot, is_skip) {
  THIS_WRITER.applied[slot]++;
  applied_attempts = ENTRY(slot, THIS_WRITER.applied[slot]).committed &
                     ~ENTRY(slot, THIS_WRITER.applied[slot] - 1).committed;
  changed_pages = 0;
  for (scanned : 0 .. ATTEMPT_COUNT - 1) {
    if
    :: HAS(applied_attempts, scanned) && IS_OWN(scanned) && attempt[scanned].status == APPENDED ->
       attempt[scanned].status = ACKNOWLEDGED
    :: HAS(applied_attempts, scanned) && !IS_OWN(scanned) && !REMOVED(W7) ->
       changed_pages = changed_pages | written_pages[scanned]
    :: else
    fi
  }
  changed_pages = (is_skip -> (REMOVED(W7_SKIP) -> 0 : XY) : changed_pages);
  settle_speculations(is_skip);
  if
  :: slot == OWN_SLOT && ENTRY(slot, THIS_WRITER.applied[slot]).epoch > THIS_WRITER.epoch ->
     THIS_WRITER.epoch = 0
  :: else
  fi;
  for (scanned : 0 .. ATTEMPT_COUNT - 1) {
    if
    :: IS_OWN(scanned) &&
       ((attempt[scanned].status == VOTING && (PAGES_OF(scanned) & changed_pages) != 0) ||
        (IS_UNDECIDED(scanned) && THIS_WRITER.epoch == 0)) -> set_final_status(scanned, ABORTED)
    :: else
    fi
  }
}

/* W3. Predecessors have lower ids, so one pass is enough. A writer knows only its own aborts. */
hidden byte aborted_attempts, has_open_attempt;
inline abort_dependents() {
  aborted_attempts = 0;
  has_open_attempt = false;
  for (scanned : 0 .. ATTEMPT_COUNT - 1) {
    aborted_attempts =
        (scanned > 0 && writer_of[scanned - 1] == writer_of[scanned] -> aborted_attempts : 0);
    if
    :: (IS_UNAPPENDED(scanned) || attempt[scanned].status == VALIDATED) &&
       (SOURCES_OF(scanned) & aborted_attempts) != 0 && !REMOVED(W3_CASCADE) ->
       COVER(cascading_abort, true);
       set_final_status(scanned, ABORTED)
    :: else
    fi;
    aborted_attempts = aborted_attempts | ((attempt[scanned].status == ABORTED) << scanned);
    has_open_attempt = has_open_attempt || attempt[scanned].status <= VOTING
  }
}

/* M2. */
inline adopt_version() {
  THIS_WRITER.version = NEXT_VERSION(THIS_WRITER.version);
  for (scanned : 0 .. ATTEMPT_COUNT - 1) {
    if
    :: IS_OWN(scanned) && attempt[scanned].status == VOTING && !REMOVED(M2_ABORT) ->
       set_final_status(scanned, ABORTED)
    :: else
    fi
  }
}

/* ---- The process ---- */

#define MAY_BIND                                    \
  (OWNS_EPOCH && !THIS_WRITER.needs_opening_sync && \
   (id == 0 || writer_of[id - 1] != owner || attempt[id - 1].status >= VOTING))
#define MAY_EXECUTE (attempt[id].status == NEW && (DELAYS_BIND || MAY_BIND))

inline step_attempt() {
  if
  :: if
     :: d_step { MAY_EXECUTE -> execute(false) }
     :: d_step { MAY_EXECUTE -> execute(true) }
     :: attempt[id].status == EXECUTED
     fi;
     if
     :: d_step { MAY_BIND -> classify_own_attempts(); bind() }
     :: DELAYS_BIND
     fi
  :: d_step {
       attempt[id].status == VOTING && ACCEPTANCE_COUNT(id) >= QUORUM - 1 ->
       classify_own_attempts();
       finish_vote_round();
       skip
     }
  :: d_step {
       attempt[id].status == VOTING || (attempt[id].status == APPENDED && REMOVED(W3_APPENDED)) ->
       set_final_status(id, ABORTED);
       skip
     }
  :: d_step {  /* W6 */
       attempt[id].status == VALIDATED && ((SOURCES_OF(id) & ~APPLIED_COMMITS) == 0 || REMOVED(W6)) ->
       attempt[id].status = ACKNOWLEDGED;
       check_history()
     }
  :: else
  fi
}

inline step_writer() {
  if
  :: d_step { MAY_APPLY(0) -> apply_entry(0, false); skip }
  :: d_step { MAY_APPLY(1) -> apply_entry(1, false); skip }
  :: d_step { SKIPS_ENTRIES && MAY_APPLY(OTHER_SLOT) -> apply_entry(OTHER_SLOT, true); skip }
  :: d_step {  /* An empty entry raises the low-water mark, for a fence or after a lost notice. */
       EMPTY_ENTRIES && OWNS_EPOCH && LAST_ENTRY(OWN_SLOT).epoch == THIS_WRITER.epoch ->
       classify_own_attempts();
       if :: (low_water & ~LAST_ENTRY(OWN_SLOT).below_low_water) != 0 -> append_entry(0) :: else fi
     }
  :: d_step {
       THIS_WRITER.epoch == 0 && OWN_SLOT == 0 && LAST_ENTRY(0).epoch < LAST_OPEN_EPOCH &&
       MAY_RECEIVE(LAST_CHOSEN_ENTRY(0).stamp) ->
       THIS_WRITER.epoch = LAST_ENTRY(0).epoch + 1;
       add_marker(0, THIS_WRITER.epoch, false);
       LAST_ENTRY(0).stamp = MAX(LAST_ENTRY(0).stamp, THIS_WRITER.version);
       THIS_WRITER.needs_opening_sync = REPLACEMENT_COUNT > 0 && !REMOVED(C3);
       COVER(slot_reopened, true)
     }
#if REPLACEMENT_COUNT > 0
  :: d_step {  /* C3. The sync_logs applies every chosen entry, of which only the stamps matter here. */
       THIS_WRITER.needs_opening_sync && OWNS_EPOCH && MAY_RECEIVE(HIGHEST_CHOSEN_STAMP) ->
       THIS_WRITER.needs_opening_sync = false
     }
  :: d_step { THIS_WRITER.version < REPLACEMENT_COUNT -> adopt_version(); skip }
  :: d_step { OWNS_EPOCH && THIS_WRITER.version > LAST_ENTRY(OWN_SLOT).stamp -> append_entry(0); skip }
#endif
  :: else
  fi
}

active proctype WriterProcess() provided (!IS_SUSPENDED) {
  byte owner, id;
  d_step { writer[0].epoch = 1; writer[1].epoch = 1; assign_replicas(); advance_promotions() }
  do
  :: atomic {
       if
       :: select (id : 0 .. ATTEMPT_COUNT - 1); owner = writer_of[id]; step_attempt()
       :: select (owner : 0 .. WRITER_COUNT - 1); step_writer()
#if SPECULATES
       :: select (id : 0 .. ATTEMPT_COUNT - 1); owner = 1 - writer_of[id]; step_speculation()
#endif
       fi;
       d_step {
         abort_dependents();
         advance_promotions();
         clear_unused_replica_state(has_open_attempt);
         owner = 0;
         id = 0;
         SORT_REPLICAS(segment_replica, 0)
       }
     }
  od
}
