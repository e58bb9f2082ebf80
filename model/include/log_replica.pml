/* The six processes of a replicated log. They must be the first processes of the model, which
 * defines `inline observe_log()`, run after every step, before it includes this file. */

/* The option of receiving one entry of an owner's log, if that can change the replica. */
#define ENTRY_OPTION(entry_epoch, entry_index)                                                    \
  :: entry_epoch <= LAST_EPOCH && EPOCH_AT(owner_log[entry_epoch], entry_index) != 0 &&           \
     IS_SERVING(self) &&                                                                          \
     (PREFIX(SELF.log, entry_index) != PREFIX(owner_log[entry_epoch], entry_index) ||             \
      SELF.promise < entry_epoch) ->                                                              \
     argument = entry_epoch; index = entry_index
#define EPOCH_OPTIONS(epoch)                                                 \
  ENTRY_OPTION(epoch, 1) ENTRY_OPTION(epoch, 2) ENTRY_OPTION(epoch, 3) \
  ENTRY_OPTION(epoch, 4) ENTRY_OPTION(epoch, 5)

inline step_log_replica() {
  if
  :: if
     :: MAY_GRANT(0) -> argument = 0
     :: MAY_GRANT(1) -> argument = 1
     :: MAY_GRANT(2) -> argument = 2
     fi;
     if
     :: d_step { grant_epoch(argument, false) }
     :: d_step { grant_epoch(argument, true) }
     fi
  :: if
     EPOCH_OPTIONS(1) EPOCH_OPTIONS(2) EPOCH_OPTIONS(3) EPOCH_OPTIONS(4)
     fi;
     if
     :: d_step { MAY_APPEND(argument, index) -> receive_append(argument, index) }
     :: d_step { copy_from_peer(argument, index) }
     fi
#if RESTARTABLE_COUNT > 0
  :: d_step { IS_SERVING(self) && SELF.incarnations != 0 -> report_entries(true); skip }
  :: d_step { MAY_RESTART(INTACT) -> restart_log_replica(INTACT) }
  :: d_step { MAY_RESTART(ROLLED_BACK) -> restart_log_replica(ROLLED_BACK) }
#endif
  :: else
  fi
}

active [REPLICA_COUNT] proctype LogReplicaProcess() {
  byte argument, index;
  do
  :: atomic {
       DIFFERS_FROM_PREVIOUS(log_replica, now.restarted_count, PLogReplicaProcess->_pid) ->
       if
       :: !IS_SUSPENDED -> step_log_replica()
       :: if
          :: MAY_ANSWER(0) -> argument = 0
          :: MAY_ANSWER(1) -> argument = 1
          :: MAY_ANSWER(2) -> argument = 2
          :: MAY_ANSWER(3) -> argument = 3
          fi;
          d_step { answer_restarting_peer(argument); advance_restart(argument) }
       :: else
       fi;
       d_step {
         if
         :: IS_SERVING(self) -> report_entries(false)
         :: else
         fi;
         clear_unused_incarnations();
         check_owner_logs();
         observe_log();
         argument = 0;
         index = 0;
         SORT_REPLICAS(log_replica, now.restarted_count)
       }
     }
  od
}
