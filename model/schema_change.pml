/* The schema-change barrier (C1 to C3) between the writer that changes a tree and one other slot,
 * whose log is abstract as in votes.pml. That slot may be closed, opened and closed again at any
 * time, and its writer may keep a running transaction throughout. */

#include "include/common.pml"

mtype = { C1_ABORT, C1_BIND, C2, C2_SYNC, C3 };

#define ENTRY_LIMIT 6

typedef Entry {
  byte epoch;
  bool is_close_marker;
  bool depends_on_change;
  bool has_old_schema_write
};

Entry entry[ENTRY_LIMIT + 1];  /* Index 0 is the close marker of epoch 0. */
byte appended, chosen;

bool is_change_chosen;

/* ---- The log of the other slot ---- */

inline append_entry(entry_epoch, closes, depends, has_old_write) {
  appended++;
  entry[appended].epoch = entry_epoch;
  entry[appended].is_close_marker = closes;
  entry[appended].depends_on_change = depends;
  entry[appended].has_old_schema_write = has_old_write
}

byte last_epoch;

/* Discards the unchosen entries. */
inline append_marker(is_closing) {
  last_epoch++;
  appended = chosen;
  append_entry(last_epoch, is_closing, false, false)
}

/* ---- The writer that changes the schema ---- */

#define NOT_SYNCED 255
byte changer_applied, changer_sync_target = NOT_SYNCED;
bool is_acknowledged;

#define IS_CLOSED_AT(index) (index == 0 || entry[index].is_close_marker)
#define HAS_SYNCED (changer_applied >= changer_sync_target || REMOVED(C2_SYNC))

active proctype SchemaChangeProcess() {
  do
  :: is_change_chosen = true
  :: d_step { is_change_chosen && changer_sync_target == NOT_SYNCED -> changer_sync_target = chosen }
  :: d_step { changer_applied < chosen && !is_acknowledged -> changer_applied++ }
  :: d_step {  /* C2 */
       is_change_chosen &&
       (entry[changer_applied].depends_on_change || (IS_CLOSED_AT(changer_applied) && HAS_SYNCED) ||
        REMOVED(C2)) ->
       is_acknowledged = true;
       COVER(acknowledged_by_entry, entry[changer_applied].depends_on_change);
       COVER(acknowledged_by_close, changer_applied > 0 && IS_CLOSED_AT(changer_applied))
     }
  od
}

/* ---- The other writer ---- */

#define NONE 0
#define EXECUTING 1
#define BOUND 2

byte writer_epoch;
bool has_applied_change;
bool has_synced_since_open;
byte transaction_status;
bool uses_old_schema;

#define OWNS_EPOCH \
  (writer_epoch != 0 && entry[chosen].epoch == writer_epoch && last_epoch == writer_epoch)
#define HAS_ROOM (appended < ENTRY_LIMIT && last_epoch < 4)

active proctype WriterProcess() {
  do
  :: d_step {
       HAS_ROOM && transaction_status != BOUND ->
       append_marker(false);
       writer_epoch = last_epoch;
       has_synced_since_open = false
     }
  :: d_step {  /* C3: a sync_logs that starts after the open marker is chosen. */
       OWNS_EPOCH && IMPLIES(is_change_chosen, has_applied_change) -> has_synced_since_open = true
     }
  :: d_step {  /* C1 */
       is_change_chosen && !has_applied_change ->
       has_applied_change = true;
       transaction_status = (transaction_status == BOUND && !REMOVED(C1_ABORT) -> NONE : transaction_status)
     }
  :: d_step { HAS_ROOM && OWNS_EPOCH && has_applied_change -> append_entry(writer_epoch, false, true, false) }
  :: d_step { transaction_status = EXECUTING; uses_old_schema = !has_applied_change }
  :: d_step {
       transaction_status == EXECUTING && OWNS_EPOCH && (has_synced_since_open || REMOVED(C3)) &&
       (!(uses_old_schema && has_applied_change) || REMOVED(C1_BIND)) ->
       transaction_status = BOUND
     }
  :: d_step {
       transaction_status == BOUND && HAS_ROOM && OWNS_EPOCH ->
       append_entry(writer_epoch, false, has_applied_change, uses_old_schema);
       transaction_status = NONE
     }
  od
}

/* The next step of a schema change, such as a backfill, reads the changer's applied snapshot. */
hidden byte old_schema_writes_precede_barrier, entry_index;

active proctype LogProcess() {
  do
  :: d_step { chosen < appended -> chosen++ }
  :: d_step { HAS_ROOM -> append_marker(true) }
  :: d_step {
       is_acknowledged ->
       for (entry_index : 1 .. chosen) {
         COVER(old_schema_write_before_barrier, entry[entry_index].has_old_schema_write);
         REQUIRE(old_schema_writes_precede_barrier,
                 IMPLIES(entry[entry_index].has_old_schema_write, entry_index <= changer_applied))
       }
       skip
     }
  od
}
