/* One page on its way from the logs to a reader: commit notices and their back-links, page
 * histories and copies at one replica (S5, S7, T2), and one writer's cache (S1, S6, S7, S9, T3).
 * A read involves one replica, so one is modelled.
 *
 * These entries are chosen, and the replica and the writer learn of them in any order:
 *
 *   slot 0, index 1   version 1
 *   slot 0, index 2   another segment's page; the replica gets no notice
 *   slot 0, index 3   version 3, depends on slot 1, index 1
 *   slot 1, index 1   version 2, depends on slot 0, index 1
 */

#include "include/common.pml"

mtype = { S1, S5_APPLIED, S5_BACK_LINK, S5_RECORD, S6, S7_ORIGIN, S7_SUCCESSOR, S7_IMAGE,
          S9_WRITE, S9_SKIP, T3 };

#define LAST_VERSION 3
#define LAST_INDEX(slot) (slot == 0 -> 3 : 1)
#define VERSION_AT(slot, index) (slot == 1 -> 2 : ((index) == 2 -> 0 : (index)))
#define DEPENDENCY_AT(slot, index) (slot == 1 || (index) == 3)
#define BACK_LINK_AT(slot, index) (slot == 0 && (index) == 3)
/* The highest version that a snapshot includes. A closed snapshot includes all lower ones. */
#define VERSION_IN(snapshot) \
  (snapshot.through[0] == 3 -> 3 : (snapshot.through[1] == 1 -> 2 : snapshot.through[0] > 0))
#define TOO_OLD 255

typedef Snapshot { byte through[2] };

hidden byte read_returns_snapshot_version, only_collected_versions_fail, redo_matches_base;

/* ---- The replica ---- */

Snapshot replica_applied;
byte redo_versions;   /* The history: versions stored as redo, */
byte image_versions;  /* and versions stored as whole pages. */
byte horizon;         /* History: the highest version whose predecessors anyone has collected. */

hidden byte version, snapshot_version, served_version;

/* Sets served_version to the end of the chain of revisions in the snapshot. A later image may have
 * replaced the rest of the chain, unless the direct successor is present. Later redo means nothing:
 * its predecessor may be in a log that the replica has not applied so far. */
inline materialize_page() {
  served_version = 0;
  for (version : 1 .. snapshot_version) {
    if
    :: HAS(image_versions, version) || (HAS(redo_versions, version) && version == served_version + 1) ->
       served_version = version
    :: else
    fi
  }
  if
  :: (image_versions | (REMOVED(S7_IMAGE) -> redo_versions : 0)) >> (served_version + 1) != 0 &&
     !HAS(redo_versions | image_versions, served_version + 1) && !REMOVED(S7_SUCCESSOR) ->
     served_version = TOO_OLD
  :: else
  fi
}

inline apply_at_replica(slot, index, has_record) {
  redo_versions = (redo_versions | (has_record << VERSION_AT(slot, index))) & ~1;
  replica_applied.through[slot] = index
}

inline read_log(slot) { apply_at_replica(slot, (replica_applied.through[slot] + 1), true) }

/* S5. A replica that finds a gap, or does not hold the records, reads the log instead. */
inline receive_notice(slot, index, has_record) {
  if
  :: index > replica_applied.through[slot] && (has_record || REMOVED(S5_RECORD)) &&
     (BACK_LINK_AT(slot, index) <= replica_applied.through[slot] || REMOVED(S5_BACK_LINK)) ->
     COVER(entry_bypassed_by_back_link, index > replica_applied.through[slot] + 1);
     apply_at_replica(slot, index, has_record)
  :: else
  fi
}

/* T2. Skips a whole log and copies the history of a peer that has compacted it into one image. */
inline skip_and_copy(slot) {
  replica_applied.through[slot] = LAST_INDEX(slot);
  horizon = MAX(horizon, VERSION_AT(slot, LAST_INDEX(slot)));
  image_versions = image_versions | BIT(horizon)
}

active proctype ReplicaProcess() {
  bit has_records;
  do
  :: d_step { has_records = !has_records }
  :: d_step { receive_notice(0, 1, has_records) }
  :: d_step { receive_notice(0, 3, has_records) }
  :: d_step { receive_notice(1, 1, has_records) }
  :: d_step { replica_applied.through[0] < LAST_INDEX(0) -> read_log(0) }
  :: d_step { replica_applied.through[1] < LAST_INDEX(1) -> read_log(1) }
  :: d_step { skip_and_copy(0) }
  :: d_step { skip_and_copy(1) }
  od
}

/* ---- The writer ---- */

Snapshot writer_applied;
Snapshot reader_snapshot;
byte cached_versions;  /* Consecutive versions up to the newest applied one, or none. */

#define IDLE 0
#define REQUESTED 1
#define ANSWERED 2
byte fetch_phase, fetched_version;
Snapshot fetch_snapshot;
byte missed_versions;  /* The versions applied since the fetch started. */

/* S9. No entry that was applied after the snapshot can have written the page, if the flag is set.
 * The intersection of two applied snapshots is one of them, so a read uses this one or its own. */
Snapshot earlier_snapshot;
bit is_unwritten;

inline forget_earlier_snapshot() {
  is_unwritten = false;
  earlier_snapshot.through[0] = 0;
  earlier_snapshot.through[1] = 0
}

hidden byte applied_version;

inline apply_at_writer(slot) {
  writer_applied.through[slot]++;
  applied_version = VERSION_AT(slot, writer_applied.through[slot]);
  if
  :: applied_version != 0 && !REMOVED(S9_WRITE) -> forget_earlier_snapshot()
  :: else
  fi;
  if
  :: applied_version != 0 && cached_versions != 0 ->
     REQUIRE(redo_matches_base, HAS(cached_versions, applied_version - 1));
     cached_versions = cached_versions | BIT(applied_version)
  :: applied_version != 0 && cached_versions == 0 && fetch_phase != IDLE ->
     missed_versions = missed_versions | BIT(applied_version)
  :: else
  fi
}

inline take_snapshot(snapshot) {
  snapshot.through[0] = writer_applied.through[0];
  snapshot.through[1] = writer_applied.through[1]
}

inline end_fetch() {
  fetch_phase = IDLE;
  fetch_snapshot.through[0] = 0;
  fetch_snapshot.through[1] = 0;
  fetched_version = 0;
  missed_versions = 0
}

#define MAY_APPLY(slot)                         \
  (writer_applied.through[slot] < LAST_INDEX(slot) &&   \
   (DEPENDENCY_AT(slot, writer_applied.through[slot] + 1) <= writer_applied.through[1 - slot] || REMOVED(S1)))
#define MAY_SERVE(snapshot) \
  (REMOVED(S5_APPLIED) || (replica_applied.through[0] >= snapshot.through[0] && \
                           replica_applied.through[1] >= snapshot.through[1]))

inline read_from_replica(snapshot) {
  snapshot_version = VERSION_IN(snapshot);
  materialize_page();
  COVER(snapshot_too_old, served_version == TOO_OLD);
  REQUIRE(only_collected_versions_fail, IMPLIES(served_version == TOO_OLD, snapshot_version < horizon));
  REQUIRE(read_returns_snapshot_version, served_version == TOO_OLD || served_version == snapshot_version)
}

/* S7. Serves the newest cached version whose entry is in the snapshot, if there is one. */
inline read_from_cache(snapshot) {
  snapshot_version = VERSION_IN(snapshot);
  served_version = TOO_OLD;
  for (version : 0 .. LAST_VERSION) {
    served_version = (HAS(cached_versions, version) && (version <= snapshot_version || REMOVED(S7_ORIGIN))
                          -> version : served_version)
  }
  COVER(old_version_from_cache, served_version < VERSION_IN(writer_applied));
  REQUIRE(read_returns_snapshot_version, served_version == TOO_OLD || served_version == snapshot_version)
}

active proctype WriterProcess() {
  do
  :: d_step { MAY_APPLY(0) -> apply_at_writer(0) }
  :: d_step { MAY_APPLY(1) -> apply_at_writer(1) }
  :: d_step { take_snapshot(reader_snapshot) }
  :: d_step { take_snapshot(earlier_snapshot); is_unwritten = true }
  :: d_step {  /* S9 */
       is_unwritten && MAY_SERVE(earlier_snapshot) ->
       COVER(read_from_lagging_replica, !MAY_SERVE(writer_applied));
       read_from_replica(earlier_snapshot);
       REQUIRE(read_returns_snapshot_version,
               served_version == TOO_OLD || served_version == VERSION_IN(writer_applied))
     }
  :: d_step { read_from_cache(reader_snapshot) }
  :: d_step { MAY_SERVE(reader_snapshot) -> read_from_replica(reader_snapshot) }
  :: d_step { cached_versions = cached_versions & (cached_versions - 1) }  /* Evicts the oldest. */
  :: d_step {
       cached_versions == 0 && fetch_phase == IDLE ->
       fetch_phase = REQUESTED;
       take_snapshot(fetch_snapshot)
     }
  :: d_step {
       fetch_phase == REQUESTED && MAY_SERVE(fetch_snapshot) ->
       read_from_replica(fetch_snapshot);
       fetched_version = served_version;
       fetch_phase = ANSWERED
     }
  :: d_step {  /* S6 */
       fetch_phase == ANSWERED && fetched_version != TOO_OLD ->
       COVER(entry_applied_during_fetch, missed_versions != 0);
       cached_versions = BIT(fetched_version) | (REMOVED(S6) -> 0 : missed_versions);
       end_fetch()
     }
  :: d_step { end_fetch() }
  :: d_step {  /* T3: skips to the snapshot of the entry in slot 1. */
       writer_applied.through[1] == 0 ->
       writer_applied.through[0] = MAX(writer_applied.through[0], 1);
       writer_applied.through[1] = 1;
       if
       :: !REMOVED(S9_SKIP) -> forget_earlier_snapshot()
       :: else
       fi;
       if
       :: !REMOVED(T3) -> cached_versions = 0; end_fetch()
       :: else
       fi
     }
  od
}
