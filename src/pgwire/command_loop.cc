#include "pgwire/command_loop.h"

#include <string>
#include <tuple>
#include <utility>

#include "pgwire/error_response.h"
#include "pgwire/limits.h"
#include "pgwire/request_decoder.h"

namespace quorate::pgwire {
namespace {

bool belongs_to_batch(FrontendType type) {
  return is_request(type) || type == FrontendType::kSync || type == FrontendType::kFlush;
}

// The remainder of a failed COPY FROM STDIN, which the client sent before it saw the error.
bool is_copy_message(FrontendType type) {
  return type == FrontendType::kCopyData || type == FrontendType::kCopyDone ||
         type == FrontendType::kCopyFail;
}

}  // namespace

Result<ConnectionState> CommandLoop::run() {
  while (true) {
    const Message message = TRY(wait_for_message());
    if (message.type == FrontendType::kTerminate) return ConnectionState::kEnded;
    session_.set_overloaded(reader_.take_queue_delay() > admission_.queue_timeout);
    TRY(serve_message(message));
    // A Flush, a Close or the remainder of a failed COPY gets no ReadyForQuery.
    if (!is_between_commands_ && !has_open_pipeline_ && !is_skipping_to_sync_) TRY(end_command());
    // The input that message has read, as for a COPY, says nothing about the next one.
    std::ignore = reader_.take_queue_delay();
    reader_.release_memory();
    // Only a read can time out.
    if (!reader_.has_pending_input() && !get_idle_timeout()) return ConnectionState::kIdle;
  }
}

// As in PostgreSQL, a connection is not idle between a failed request and its Sync.
std::optional<IdleTimeout> CommandLoop::get_idle_timeout() const {
  return is_skipping_to_sync_ ? std::nullopt : session_.get_idle_timeout();
}

Result<Message> CommandLoop::wait_for_message() {
  session_.prefetch_state();
  if (std::optional<IdleTimeout> timeout = get_idle_timeout()) {
    reader_.set_deadline(timeout->duration, std::move(timeout->error));
  }
  Result<Message> message = reader_.peek_message(0);
  reader_.clear_deadline();
  is_between_commands_ = false;
  notification_waiter_.wait_until([this] { return !is_sending_notifications_; });
  return message;
}

void CommandLoop::send_idle_notifications() {
  if (std::exchange(is_sending_notifications_, true)) return;
  // The reader notices a lost connection too.
  while (is_between_commands_ && add_notifications().value_or(false) && writer_.flush()) {
    writer_.release_memory();
  }
  is_sending_notifications_ = false;
  notification_waiter_.notify();
}

Result<bool> CommandLoop::add_notifications() {
  const auto notifications = session_.take_notifications();
  for (const std::shared_ptr<const ReceivedNotification>& received : notifications) {
    writer_.add_message(BackendType::kNotificationResponse, [&](std::string& output) {
      append_big_endian(received->sender_process_id, output);
      append_string(received->notification.channel, output);
      append_string(received->notification.payload, output);
    });
    TRY(writer_.flush_if_full());
  }
  return !notifications.empty();
}

Result<void> CommandLoop::serve_message(Message message) {
  if (message.type == FrontendType::kSync) is_skipping_to_sync_ = false;
  if (belongs_to_batch(message.type) && !is_skipping_to_sync_) return serve_batch();
  reader_.consume(message.get_wire_size());
  if (is_skipping_to_sync_ || is_copy_message(message.type)) return {};
  if (message.type == FrontendType::kQuery) return serve_query(message.body);
  if (message.type != FrontendType::kFunctionCall) {
    return make_error(ErrorCode::kProtocolViolation, "unexpected message type '{}'",
                      static_cast<char>(message.type));
  }
  TRY(report_outcome(reject_message(
      make_error(ErrorCode::kFeatureNotSupported, "the FunctionCall message is not supported")
          .value())));
  return send_ready_for_query();
}

Result<void> CommandLoop::serve_query(std::string_view body) {
  Result<std::string_view> sql = decode_query(body);
  TRY(report_outcome(sql ? session_.execute_query(*sql) : reject_message(sql.error())));
  copy_transfer_.take_copy_in_state();
  return send_ready_for_query();
}

Result<void> CommandLoop::serve_batch() {
  const Batch batch = TRY(read_batch());
  Result<void> outcome = execute_batch(batch);
  // A Sync that follows the Execute of a COPY FROM STDIN arrives in copy-in mode, which ignores
  // it. The client sends another one after the data.
  const CopyInState copy_state = copy_transfer_.take_copy_in_state();
  const bool has_second_sync = copy_state == CopyInState::kEndedBySync;
  if (outcome && has_second_sync) outcome = session_.execute_batch({}, BatchEnd::kSync);
  TRY(report_outcome(outcome));
  if (has_second_sync || (batch.end == BatchEnd::kSync && copy_state == CopyInState::kNotEntered)) {
    return send_ready_for_query();
  }
  is_skipping_to_sync_ = !outcome;
  return writer_.flush();
}

Result<CommandLoop::Batch> CommandLoop::read_batch() {
  std::size_t size = 0;
  // A Flush ends the batch only if the client may be waiting for it, so a transaction whose Sync
  // has also arrived remains one-shot.
  bool has_flush = false;
  while (size < kMaxBatchBytes && (!has_flush || reader_.poll_message(size))) {
    const Message message = TRY(reader_.peek_message(size));
    if (!belongs_to_batch(message.type)) break;
    size += message.get_wire_size();
    if (message.type == FrontendType::kSync) return Batch{reader_.consume(size), BatchEnd::kSync};
    has_flush = has_flush || message.type == FrontendType::kFlush;
    has_open_pipeline_ |=
        message.type != FrontendType::kFlush && message.type != FrontendType::kClose;
  }
  return Batch{reader_.consume(size), BatchEnd::kFlush};
}

Result<void> CommandLoop::execute_batch(Batch batch) {
  RequestDecoder decoder;
  Result<void> decoded = decoder.decode(batch.messages);
  if (decoded) return session_.execute_batch(decoder.get_requests(), batch.end);
  // The requests before the malformed one take effect, but its Sync must not commit them.
  TRY(session_.execute_batch(decoder.get_requests(), BatchEnd::kFlush));
  return reject_message(std::move(decoded.error()));
}

Failure CommandLoop::reject_message(Error error) {
  session_.fail_transaction();
  return Failure(std::move(error));
}

Result<void> CommandLoop::report_outcome(const Result<void>& outcome) {
  if (outcome) return {};
  if (reader_.get_failure()) {
    // The cause of the termination would tell the client that its transaction did not commit.
    if (outcome.error()->code == ErrorCode::kOutcomeUnknown) return outcome;
    return Failure(*reader_.get_failure());
  }
  // A pooler would keep using this writer for as long as the connection is open.
  const Duration timeout = session_.get_outage_timeout();
  if (outcome.error()->code == ErrorCode::kUnavailable && timeout != Duration::zero() &&
      admission_.outage_duration.load() > timeout) {
    return outcome;
  }
  add_report(writer_, Severity::kError, outcome.error());
  return {};
}

Result<void> CommandLoop::send_ready_for_query() {
  TRY(add_notifications());
  for (const SettingValue& setting : session_.take_changed_settings()) {
    writer_.add_message(BackendType::kParameterStatus, [&](std::string& output) {
      append_string(setting.name, output);
      append_string(setting.value, output);
    });
  }
  writer_.add_message(BackendType::kReadyForQuery, [&](std::string& output) {
    output.push_back(static_cast<char>(session_.get_transaction_status()));
  });
  has_open_pipeline_ = false;
  return end_command();
}

Result<void> CommandLoop::end_command() {
  // Notifications that arrive during a flush are not announced again.
  do {
    TRY(writer_.flush());
  } while (TRY(add_notifications()));
  writer_.release_memory();
  is_between_commands_ = true;
  return {};
}

}  // namespace quorate::pgwire
