/* The skipping of logs by sync_logs (L6, S10). Six replicas store the registered epoch of one slot,
 * whose own log is abstract, and restart from empty disks (R1 to R3). One writer opens the slot in
 * successive epochs, and one reader runs a round. The reader's round also stands for the one after
 * a schema change (C2), which the writer's opening round must follow if the log was skipped. */

#include "include/common.pml"

mtype = { L6, L6_QUORUM, L6_BEFORE_SYNC, R2_REGISTRY, R3, S10_QUORUM, S10_EPOCH };

typedef Replica {
  byte registered_epoch;
  bool has_answered_writer;
  bool has_answered_reader;
  bool has_answered_restart;
  /* The restarts, by number, whose incarnation this replica knows. */
  byte known_restarts;
  /* The restarts of this replica after its answer to the writer. */
  byte superseding_restarts;
  bool is_restarting
};

Replica replica[REPLICA_COUNT];
byte restart_count;

/* The last chosen position of the slot's log, and that of its last commit. */
byte last_position, commit_position;

#define CLOSED 0
#define REGISTERING 1
#define REGISTERED 2
byte writer_phase, writer_known_restarts;
bool has_writer_synced, has_writer_followed_reader;

#define IDLE 0
#define RUNNING 1
#define SKIPPED 2
byte reader_phase, reader_epoch, known_target, expected_position;

#define COUNT(field) \
  (replica[0].field + replica[1].field + replica[2].field + replica[3].field + replica[4].field + \
   replica[5].field)
#define self replica[_pid]

hidden byte replica_index, round_covers_commits, skipped_writer_follows_round;

active [REPLICA_COUNT] proctype ReplicaProcess() {
  do
  :: d_step {
       writer_phase == REGISTERING && !self.is_restarting ->
       self.registered_epoch = EPOCH_OF(last_position);
       self.has_answered_writer = true;
       self.superseding_restarts = 0;
       writer_known_restarts = writer_known_restarts | self.known_restarts;
       for (replica_index : 0 .. REPLICA_COUNT - 1) {
         replica[replica_index].has_answered_writer = replica[replica_index].has_answered_writer &&
             ((replica[replica_index].superseding_restarts & writer_known_restarts) == 0 || REMOVED(R3))
       }
       SORT_REPLICAS(replica, 0)
     }
  :: d_step {
       reader_phase == RUNNING && !self.is_restarting && !self.has_answered_reader ->
       self.has_answered_reader = true;
       reader_epoch = MAX(reader_epoch, self.registered_epoch);
       SORT_REPLICAS(replica, 0)
     }
  :: d_step {
       restart_count < RESTART_LIMIT && reader_phase != SKIPPED && COUNT(is_restarting) == 0 ->
       self.is_restarting = true;
       self.registered_epoch = 0;
       self.known_restarts = BIT(restart_count);
       self.superseding_restarts =
           (self.has_answered_writer -> self.superseding_restarts | BIT(restart_count) : 0);
       restart_count++;
       SORT_REPLICAS(replica, 0)
     }
  :: d_step {  /* R1, R2 */
       COUNT(is_restarting) == 1 && !self.is_restarting && !self.has_answered_restart ->
       self.has_answered_restart = true;
       self.known_restarts = self.known_restarts | BIT(restart_count - 1);
       replica_index = 0;
       do
       :: replica[replica_index].is_restarting -> break
       :: else -> replica_index++
       od;
       replica[replica_index].known_restarts = replica[replica_index].known_restarts | self.known_restarts;
       replica[replica_index].registered_epoch =
           (REMOVED(R2_REGISTRY) -> 0 : MAX(replica[replica_index].registered_epoch, self.registered_epoch));
       replica[replica_index].is_restarting = COUNT(has_answered_restart) < QUORUM - 1;
       for (replica_index : 0 .. REPLICA_COUNT - 1) {
         replica[replica_index].has_answered_restart =
             replica[replica_index].has_answered_restart && COUNT(is_restarting) == 1
       }
       SORT_REPLICAS(replica, 0)
     }
  od
}

inline enter_writer_phase(phase) {
  writer_phase = phase;
  writer_known_restarts = 0;
  for (replica_index : 0 .. REPLICA_COUNT - 1) {
    replica[replica_index].has_answered_writer = false;
    replica[replica_index].superseding_restarts = 0
  }
  SORT_REPLICAS(replica, 0)
}

inline choose_marker(phase) {
  last_position = POSITION(EPOCH_OF(last_position) + 1, 0);
  has_writer_synced = false;
  has_writer_followed_reader = false;
  enter_writer_phase(phase)
}

active proctype WriterProcess() {
  do
  :: d_step { EPOCH_OF(last_position) < EPOCH_LIMIT -> choose_marker(REGISTERING) }
  :: d_step { writer_phase != CLOSED && EPOCH_OF(last_position) < EPOCH_LIMIT -> choose_marker(CLOSED) }
  :: d_step {  /* L6 */
       writer_phase == REGISTERING &&
       (COUNT(has_answered_writer) >= QUORUM - 2 * REMOVED(L6_QUORUM) || REMOVED(L6)) ->
       enter_writer_phase(REGISTERED)
     }
  :: d_step {  /* C3 */
       !has_writer_synced &&
       (writer_phase == REGISTERED || (writer_phase == REGISTERING && REMOVED(L6_BEFORE_SYNC))) ->
       has_writer_synced = true;
       has_writer_followed_reader = reader_phase != IDLE
     }
  :: d_step {
       writer_phase == REGISTERED && has_writer_synced && commit_position != last_position ->
       last_position++;
       commit_position = last_position;
       COVER(commit_after_skip, reader_phase == SKIPPED);
       REQUIRE(skipped_writer_follows_round,
               IMPLIES(reader_phase == SKIPPED, has_writer_followed_reader) ||
               !(REMOVED(NO_RULE) || REMOVED(L6_BEFORE_SYNC)))
     }
  od
}

active proctype ReaderProcess() {
  do
  /* Four replicas of the slot's log answer any round of the reader. */
  :: d_step { reader_phase != SKIPPED -> known_target = last_position }
  :: d_step { reader_phase == IDLE -> reader_phase = RUNNING; expected_position = commit_position }
  :: d_step {  /* S10 */
       reader_phase == RUNNING && COUNT(has_answered_reader) >= QUORUM - 2 * REMOVED(S10_QUORUM) &&
       (reader_epoch == 0 || EPOCH_OF(known_target) + REMOVED(S10_EPOCH) > reader_epoch) ->
       reader_phase = SKIPPED;
       for (replica_index : 0 .. REPLICA_COUNT - 1) {
         replica[replica_index].has_answered_reader = false
       }
       SORT_REPLICAS(replica, 0);
       COVER(skipped_unused_log, reader_epoch == 0);
       COVER(skipped_closed_log, expected_position > 0);
       REQUIRE(round_covers_commits, known_target >= expected_position)
     }
  od
}
