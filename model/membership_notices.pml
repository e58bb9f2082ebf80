/* Commit notices to a storage node that starts storing a segment (M1, M2, M6).
 *
 * The node stores OLD_SEGMENT at version 1, and NEW_SEGMENT as well at version 2. One writer commits
 * attempts to either or both, one in each entry. An entry is chosen when it is appended. */

#include "include/common.pml"

mtype = { M1_NOTICE, M2_ABORT, M2_STAMP, M2_BACK_LINK, M6_GAP };

#define ENTRY_LIMIT 3
#define OLD_SEGMENT 1
#define NEW_SEGMENT 2
#define SEGMENTS_AT(version) ((version) == 1 -> OLD_SEGMENT : OLD_SEGMENT | NEW_SEGMENT)

/* Sets of segments stand for the records on them. */
typedef Entry {
  byte written;
  byte stamp;
  byte requested;       /* The records in the attempt's vote request to the node. */
  byte request_version;
  byte held;            /* The records that the node holds. */
  byte stored           /* The records that the node has applied. */
};

/* The element after the last appended one is the attempt that is voting, if it has written pages. */
Entry entry[ENTRY_LIMIT + 2];
byte appended;
byte writer_version = 1;

#define VOTING_ATTEMPT entry[appended + 1]

active proctype WriterProcess() {
  byte written;
  do
  :: atomic {
       appended < ENTRY_LIMIT && VOTING_ATTEMPT.written == 0 ->
       select (written : 1 .. 3);
       VOTING_ATTEMPT.written = written;
       VOTING_ATTEMPT.requested = written & SEGMENTS_AT(writer_version);
       VOTING_ATTEMPT.request_version = writer_version;
       VOTING_ATTEMPT.held = 0;
       written = 0
     }
  :: d_step { VOTING_ATTEMPT.written != 0 -> VOTING_ATTEMPT.stamp = writer_version; appended++ }
  :: d_step {  /* M2 */
       writer_version == 1 ->
       writer_version = 2;
       VOTING_ATTEMPT.written = (REMOVED(M2_ABORT) -> VOTING_ATTEMPT.written : 0)
     }
  od
}

/* ---- The storage node ---- */

byte node_version = 1;
byte applied;
byte gap;  /* NEW_SEGMENT is copied from peers through this index. */

hidden byte applied_records_are_stored;
hidden byte scanned, back_link;

inline advance(index, records) {
  entry[index].stored = records & SEGMENTS_AT(node_version);
  applied = index;
  for (scanned : 1 .. applied) {
    REQUIRE(applied_records_are_stored,
            (entry[scanned].written & ~entry[scanned].stored &
             (scanned <= gap -> OLD_SEGMENT : SEGMENTS_AT(node_version))) == 0)
  }
}

/* M2. An entry of an earlier version may concern the node now, although it did not when it was sent. */
#define CONCERNS_NODE(index, version)                                \
  ((entry[index].written & SEGMENTS_AT(entry[index].stamp)) != 0 ||  \
   (entry[index].stamp < version && !REMOVED(M2_BACK_LINK)))

/* S5. The writer sent the notice for `index` at `version`. */
inline receive_notice(index, version) {
  back_link = 0;
  for (scanned : 1 .. index - 1) {
    back_link = (CONCERNS_NODE(scanned, version) -> scanned : back_link)
  }
  if
  :: (entry[index].stamp == version || REMOVED(M2_STAMP)) && back_link <= applied &&
     (entry[index].requested == 0 || entry[index].held != 0) ->
     COVER(new_segment_applied_from_notice, (entry[index].held & NEW_SEGMENT) != 0);
     COVER(entry_bypassed_by_back_link, index > applied + 1);
     advance(index, entry[index].held)
  :: else
  fi
}

active proctype StorageProcess() {
  byte index, version;
  do
  :: d_step {  /* M6 */
       node_version == 1 ->
       node_version = 2;
       gap = (REMOVED(M6_GAP) -> 0 : applied)
     }
  :: d_step {
       applied < appended && entry[applied + 1].stamp <= node_version ->
       applied++;
       advance(applied, entry[applied].written);
       skip
     }
  :: atomic {
       select (index : 1 .. ENTRY_LIMIT);
       select (version : 1 .. 2);
       if
       :: entry[index].written != 0 && entry[index].request_version == node_version ->
          entry[index].held = entry[index].requested
       :: d_step {
            applied < index && index <= appended &&
            entry[index].stamp <= version && version <= writer_version &&
            (version == node_version || (REMOVED(M1_NOTICE) && version < node_version)) ->
            receive_notice(index, version);
            skip
          }
       :: else
       fi;
       index = 0;
       version = 0
     }
  od
}
