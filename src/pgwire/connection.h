#pragma once

#include <memory>

#include "pgwire/authenticator.h"
#include "pgwire/command_loop.h"
#include "pgwire/connection_registry.h"
#include "pgwire/copy_transfer.h"
#include "pgwire/message_reader.h"
#include "pgwire/message_writer.h"
#include "pgwire/result_encoder.h"
#include "sql/session/session.h"
#include "sql/session/statement_timer.h"

namespace quorate::pgwire {

// What the connections on one thread of a server share.
struct ConnectionEnvironment {
  EventLoop* loop;
  Database* database;
  std::string database_name;
  bool requires_tls;
  Duration startup_timeout;
  Authenticator authenticator;
  ConnectionRegistry& registry;
  const AdmissionPolicy& admission;
  // Runs the fibers of the connections.
  FiberGroup* fibers;
};

// One client connection, from accept to close. It is in the registry for its whole lifetime.
class Connection {
 public:
  Connection(ConnectionEnvironment& environment, std::unique_ptr<Stream> stream);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  // Serves the client on the calling fiber until it is idle or the connection ends.
  ConnectionState run();

  // Runs task when an idle connection needs another call of run.
  void call_when_runnable(Task task) { stream_->call_when_readable(std::move(task)); }

  [[nodiscard]] EventLoop& get_loop() const { return *environment_.loop; }

  // These two are callable from any fiber or task on its thread, and do not suspend.
  void cancel_statement();
  void terminate(const Error& error);

 private:
  Result<ConnectionState> serve_startup();
  Result<void> start_session(SessionOptions options);
  void end_session();
  void announce_notifications();

  ConnectionEnvironment& environment_;
  std::unique_ptr<Stream> stream_;
  MessageReader reader_;
  MessageWriter writer_;
  CopyTransfer copy_transfer_;
  ResultEncoder result_encoder_;
  CancelKey cancel_key_;
  StatementTimer hang_up_timer_;
  StatementTimer output_timer_;
  // Set by a shutdown before the session has started. The startup continues until the client can
  // receive it, or until refusal_timer_ expires.
  std::optional<Error> refusal_;
  StatementTimer refusal_timer_;
  // Null until the client has authenticated.
  std::unique_ptr<Session> session_;
  std::optional<CommandLoop> commands_;
  // A fiber that is yet to send notifications holds a weak reference.
  std::shared_ptr<Connection*> lifetime_;
};

}  // namespace quorate::pgwire
