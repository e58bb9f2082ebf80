#pragma once

#include "sql/session/activity_tracker.h"
#include "sql/session/nested_statements.h"
#include "sql/session/statement_timer.h"

namespace quorate {

// The parts of a session, in dependency order.
struct SessionState {
  SessionState(SharedState& shared, ResultSink& sink, const SessionOptions& options)
      : context(shared, sink, options),
        timer(shared.loop,
              [this] {
                interrupt(make_error(ErrorCode::kQueryCanceled,
                                     "canceling statement due to statement timeout")
                              .value());
              }),
        activity(context, options, std::bind_front(&SessionState::handle_signal, this)) {
    context.list_cursors = [this] { return portals.list_cursors(); };
    context.nested = &nested;
  }

  // Makes the current batch, if there is one, fail with error.
  void interrupt(const Error& error) {
    if (!is_executing) return;
    is_interrupted = true;
    context.set_interrupt(error);
  }

  void handle_signal(SessionSignal signal);

  SessionContext context;
  PreparedStatementSet statements{context.shared};
  PortalSet portals;
  UndoLog undo_log{{context, statements, portals}};
  TransactionController transactions{context, portals, undo_log};
  StatementExecutor executor{context, transactions, statements, portals};
  NestedStatementExecutor nested{context, undo_log, transactions, executor};
  StatementTimer timer;
  bool is_executing = false;
  bool is_interrupted = false;
  // Requests have succeeded, and their Sync has not arrived.
  bool has_open_pipeline = false;
  // Declared last, so that no signal reaches a session that is being destroyed.
  ActivityTracker activity;
};

}  // namespace quorate
