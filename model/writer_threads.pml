/* How SQL threads request and await a sync_logs round without the writer's lock (S3, W10):
 * Monitor::dispatch_task, SyncPoints and PageReader::publish_state. Each step is one atomic
 * operation or one critical section of a small mutex. The commit loop also takes the lock for
 * unrelated messages. No tick repairs a lost task or wake-up, so either leaves a client blocked. */

#include "include/common.pml"

mtype = { RETRY_LOCK, RECHECK_QUEUE, PUBLISH_FIRST, POINT_MUTEX, WAITER_MUTEX };

#define CLIENT_COUNT 2

bool is_locked;
/* The highest round of the queued tasks, or zero. */
byte queued_round;
byte requested_round, next_round = 1, completed_round;
bool is_start_requested;
/* A snapshot is named by the last round whose result it includes. */
byte applied_snapshot, published_snapshot;
/* By client. */
byte point_round[CLIENT_COUNT], point_snapshot[CLIENT_COUNT], awaited_round[CLIENT_COUNT];
byte finished_count;

hidden byte client_index, snapshot_includes_round, point_includes_round, every_client_finishes;

inline release_lock() {
  do
  :: true ->
     d_step {
       is_start_requested = is_start_requested || queued_round == next_round;
       queued_round = 0
     };
     published_snapshot = applied_snapshot;
     is_locked = false;
     if
     :: queued_round == 0 || REMOVED(RECHECK_QUEUE) -> break
     :: else
     fi;
     atomic {
       if
       :: is_locked -> break
       :: else -> is_locked = true; COVER(holder_returns_for_task, true)
       fi
     }
  od;
  skip
}

active [CLIENT_COUNT] proctype client() {
  byte round;
  bool has_lock, is_first_request, is_complete;
  if
  :: REMOVED(POINT_MUTEX) -> round = next_round; point_round[_pid] = round
  :: else -> d_step { round = next_round; point_round[_pid] = round }
  fi;
  d_step {
    is_first_request = requested_round < round;
    requested_round = MAX(requested_round, round)
  };
  if
  :: is_first_request ->
     queued_round = MAX(queued_round, round);
     d_step {
       has_lock = !is_locked && !REMOVED(RETRY_LOCK);
       is_locked = is_locked || has_lock
     };
     COVER(task_left_to_holder, !has_lock);
     if
     :: has_lock -> release_lock()
     :: else
     fi
  :: else
  fi;
  if
  :: REMOVED(WAITER_MUTEX) ->
     is_complete = completed_round >= round;
     awaited_round[_pid] = (is_complete -> 0 : round)
  :: else -> awaited_round[_pid] = (completed_round >= round -> 0 : round)
  fi;
  awaited_round[_pid] == 0;
  atomic {
    REQUIRE(snapshot_includes_round, published_snapshot >= round);
    REQUIRE(point_includes_round, point_snapshot[_pid] >= round);
    finished_count++
  }
}

active proctype commit_loop() {
  byte message_count;
end:
  do
  :: atomic { message_count < 2 && !is_locked -> is_locked = true; message_count++ };
     release_lock()
  :: atomic { is_start_requested && !is_locked -> is_locked = true; is_start_requested = false };
     next_round++;
     release_lock()
  :: atomic { completed_round + 1 < next_round && !is_locked -> is_locked = true };
     applied_snapshot = completed_round + 1;
     published_snapshot = (REMOVED(PUBLISH_FIRST) -> published_snapshot : applied_snapshot);
     d_step {
       completed_round++;
       for (client_index : 0 .. CLIENT_COUNT - 1) {
         if
         :: point_round[client_index] == completed_round ->
            point_snapshot[client_index] = applied_snapshot
         :: else
         fi;
         if
         :: awaited_round[client_index] <= completed_round -> awaited_round[client_index] = 0
         :: else
         fi
       }
       client_index = 0
     };
     release_lock()
  :: timeout -> REQUIRE(every_client_finishes, finished_count == CLIENT_COUNT); break
  od
}
