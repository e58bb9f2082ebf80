/* The promoted replica's steps with the retired node (M3). A confirmation is atomic with the step
 * that waits for it: a restart of the retired node in between is equivalent to one just after. */

#define MAY_COPY                                                                          \
  (HANDS_OVER && self == SUCCESSOR_ID && IS_RESTARTING(self) && !IS_TAKEOVER_MARKED &&    \
   (!handover.has_copy || handover.is_copy_outdated))

inline copy_retired_log() {
  PREDECESSOR.version = SUCCESSOR.version;
  discard_replies(PREDECESSOR_ID);
  handover.has_copy = true;
  handover.is_copy_outdated = false;
  handover.is_copy_active = PREDECESSOR.phase == ACTIVE && !handover.was_copied;
  handover.was_copied = true;
  handover.copied_incarnation = OWN_INCARNATION(PREDECESSOR_ID);
  SUCCESSOR.has_entry = SUCCESSOR.has_entry || (PREDECESSOR.has_entry && !REMOVED(M3_COPY));
  merge_incarnations(SUCCESSOR.incarnations, PREDECESSOR.incarnations);
  SUCCESSOR.disk = (PREDECESSOR.disk == WIPED -> SUCCESSOR.disk : AS_NON_EMPTY(SUCCESSOR.disk));
  discard_replies(SUCCESSOR_ID);
  SUCCESSOR.phase = (REMOVED(M3_REPEATED_QUERY) -> SUCCESSOR.phase : QUERYING)
}

#define MAY_FINISH_HANDOVER                                           \
  (HANDS_OVER && self == SUCCESSOR_ID && SELF.phase == TAKING_OVER && \
   HAS_CONFIRMED_COPY(M3_CONFIRMED_TAKEOVER))

inline finish_handover() {
  COVER(took_over_from_restarted_node, !handover.is_copy_active);
  registered_vector = AS_VECTOR(FIRST_INCARNATION(SUCCESSOR_ID) + 2 - handover.is_copy_active, 0);
  merge_incarnations(SUCCESSOR.incarnations, registered_vector);
  discard_replies(SUCCESSOR_ID);
  SUCCESSOR.phase = REGISTERING;
  handover.continues_replica = handover.is_copy_active;
  forget_copy()
}
