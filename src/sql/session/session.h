#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "runtime/event_loop.h"
#include "sql/context/notification.h"
#include "sql/context/result_sink.h"
#include "sql/context/transaction_status.h"
#include "sql/session/request.h"
#include "sql/settings/session_options.h"

namespace quorate {

class Database;
struct EvaluationContext;
struct ReplicationConnection;
struct SessionState;

// The connection is to be closed with error if no message arrives within duration.
struct IdleTimeout {
  Duration duration;
  Error error;
};

// The SQL state of one client connection. Used by that connection's fiber, except where noted.
// Destruction rolls back an open transaction and does not suspend.
//
// A failure has already aborted the transaction. Its position counts characters of the failed
// statement's text, as the protocol requires.
class Session {
 public:
  // Waits until this writer has applied every commit acknowledged so far. database and sink must
  // outlive the session.
  static Result<std::unique_ptr<Session>> create(Database& database, ResultSink& sink,
                                                 const SessionOptions& options);

  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;
  ~Session();

  // A hint that an execute call follows. Other sessions have usually evicted this one from the
  // processor's cache.
  void prefetch_state() const;

  // Executes the statements of a simple Query message, up to the first failure.
  Result<void> execute_query(std::string_view sql);

  // Executes requests up to the first failure, after which the caller skips to the next Sync. A
  // Sync with no pending request is an empty batch.
  Result<void> execute_batch(std::span<const Request> requests, BatchEnd end);

  // Returns quorate.outage_timeout, which is zero if it is disabled.
  [[nodiscard]] Duration get_outage_timeout() const;

  // While is_overloaded, the first query of a transaction fails with kUnavailable. BEGIN succeeds,
  // so that the statements after it cannot commit one by one.
  void set_overloaded(bool is_overloaded);

  // Aborts the transaction as a failed statement would, for a failure outside the session.
  void fail_transaction();
  // Call when the client has disconnected. Unlike the destructor, it can suspend.
  void roll_back_transaction();

  // Makes the current execute call, if there is one, fail with error. Callable from any fiber.
  void interrupt(const Error& error);

  [[nodiscard]] TransactionStatus get_transaction_status() const;

  // Returns the ParameterStatus values that changed since the last call: at first, all of them.
  std::vector<SettingValue> take_changed_settings();

  // Returns the notifications for the client, or none while a transaction is open.
  std::vector<std::shared_ptr<const ReceivedNotification>> take_notifications();

  // For formatting values. The reference stays valid and follows SET.
  [[nodiscard]] const EvaluationContext& get_evaluation_context() const;

  [[nodiscard]] std::optional<IdleTimeout> get_idle_timeout() const;

 private:
  explicit Session(std::unique_ptr<SessionState> state);

  std::unique_ptr<SessionState> state_;
  // Null unless SessionOptions::is_replication.
  std::unique_ptr<ReplicationConnection> replication_;
};

}  // namespace quorate
