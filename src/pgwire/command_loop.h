#pragma once

#include <atomic>
#include <string_view>

#include "base/result.h"
#include "pgwire/copy_transfer.h"
#include "pgwire/message_reader.h"
#include "pgwire/message_writer.h"
#include "runtime/fiber.h"
#include "sql/session/session.h"

namespace quorate::pgwire {

enum class ConnectionState : std::uint8_t { kIdle, kEnded };

// When the connections of a server refuse work.
struct AdmissionPolicy {
  // See ServerOptions.
  Duration queue_timeout{};
  // For how long the writer has been unavailable.
  std::atomic<Duration> outage_duration = Duration::zero();
};

// The simple and extended query protocols of one authenticated connection.
//
// PostgreSQL executes each extended query message on arrival. This class collects them up to the
// next Sync or Flush, so that the session sees a whole transaction before it starts one.
class CommandLoop {
 public:
  CommandLoop(MessageReader& reader, MessageWriter& writer, CopyTransfer& copy_transfer,
              Session& session, const AdmissionPolicy& admission)
      : reader_(reader),
        writer_(writer),
        copy_transfer_(copy_transfer),
        session_(session),
        admission_(admission) {}

  // Also completes the startup.
  Result<void> send_ready_for_query();

  // Serves at least one message, and then all that have arrived. A failure is fatal to the
  // connection.
  Result<ConnectionState> run();

  // Sends the session's notifications if the client is between commands. Runs on a fiber other than
  // that of run, which waits for it.
  void send_idle_notifications();

 private:
  struct Batch {
    // Complete messages.
    std::string_view messages;
    BatchEnd end;
  };

  [[nodiscard]] std::optional<IdleTimeout> get_idle_timeout() const;
  Result<Message> wait_for_message();
  // Returns whether there were any.
  Result<bool> add_notifications();
  // Sends all output, and lets notifications follow until the next message.
  Result<void> end_command();
  Result<void> serve_message(Message message);
  Result<void> serve_query(std::string_view body);
  Result<void> serve_batch();
  Result<Batch> read_batch();
  Result<void> execute_batch(Batch batch);

  // Aborts the transaction because of a message that never reached the session.
  Failure reject_message(Error error);
  // Sends the failure, if any, of a command. Fails if the connection cannot continue.
  Result<void> report_outcome(const Result<void>& outcome);

  MessageReader& reader_;
  MessageWriter& writer_;
  CopyTransfer& copy_transfer_;
  Session& session_;
  const AdmissionPolicy& admission_;
  // After a failed request, the protocol discards every message up to the next Sync.
  bool is_skipping_to_sync_ = false;
  // A message that needs a Sync has arrived since the last ReadyForQuery.
  bool has_open_pipeline_ = false;
  // No message has arrived since the last call of end_command.
  bool is_between_commands_ = false;
  bool is_sending_notifications_ = false;
  Waiter notification_waiter_;
};

}  // namespace quorate::pgwire
