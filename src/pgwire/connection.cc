#include "pgwire/connection.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <tuple>
#include <utility>
#include <variant>

#include "pgwire/error_response.h"
#include "pgwire/startup.h"

namespace quorate::pgwire {
namespace {

// A client may send its last statements and disconnect without waiting for their results.
constexpr Duration kHangUpTimeout = std::chrono::seconds(1);
// A terminated connection waits for its commit, but only this long for a client that does not read.
constexpr Duration kFinalOutputTimeout = std::chrono::seconds(2);
// A shutdown waits this long for the next message of a client that is in its startup.
constexpr Duration kRefusalTimeout = std::chrono::seconds(1);

}  // namespace

Connection::Connection(ConnectionEnvironment& environment, std::unique_ptr<Stream> stream)
    : environment_(environment),
      stream_(std::move(stream)),
      reader_(*environment.loop, *stream_),
      writer_(*stream_),
      copy_transfer_(reader_, writer_),
      result_encoder_(writer_, copy_transfer_),
      cancel_key_(environment.registry.add_connection(*this)),
      hang_up_timer_(
          *environment.loop,
          [this] {
            terminate(
                make_error(ErrorCode::kConnectionFailure, "connection to client lost").value());
          }),
      output_timer_(*environment.loop,
                    [this] {
                      if (writer_.is_waiting_for_client()) {
                        stream_->close();
                      } else {
                        output_timer_.start(kFinalOutputTimeout);
                      }
                    }),
      refusal_timer_(*environment.loop, [this] { terminate(*refusal_); }) {
  stream_->set_hang_up_handler([this] { hang_up_timer_.start(kHangUpTimeout); });
}

Connection::~Connection() {
  end_session();
  environment_.registry.remove_connection(cancel_key_);
}

ConnectionState Connection::run() {
  const Result<ConnectionState> outcome = commands_ ? commands_->run() : serve_startup();
  if (outcome == ConnectionState::kIdle) return ConnectionState::kIdle;
  // The transaction ends now, because the last write can wait for a client that never reads.
  if (session_ && (outcome || outcome.error()->code != ErrorCode::kAdminShutdown)) {
    // Unlike a client's rollback, a failure leaves the positions of replication slots unchanged.
    if (!outcome) session_->fail_transaction();
    session_->roll_back_transaction();
  }
  end_session();
  if (!outcome && outcome.error()->code != ErrorCode::kConnectionFailure) {
    add_report(writer_, Severity::kFatal, outcome.error());
    std::ignore = writer_.flush();
  }
  stream_->close();
  return ConnectionState::kEnded;
}

void Connection::cancel_statement() {
  if (!session_) return;
  session_->interrupt(
      make_error(ErrorCode::kQueryCanceled, "canceling statement due to user request").value());
}

void Connection::terminate(const Error& error) {
  // libpq tries its next host only after kUnavailable, and only in reply to its own message.
  if (!session_ && error->code == ErrorCode::kAdminShutdown) {
    refusal_ = make_error(ErrorCode::kUnavailable, "{}", error->message).value();
    refusal_timer_.start(kRefusalTimeout);
    return;
  }
  if (!reader_.get_failure()) output_timer_.start(kFinalOutputTimeout);
  reader_.fail(error);
  stream_->close_input();
  if (session_) session_->interrupt(error);
}

Result<ConnectionState> Connection::serve_startup() {
  reader_.set_deadline(
      environment_.startup_timeout,
      make_error(ErrorCode::kQueryCanceled, "canceling authentication due to timeout").value());
  StartupRequest request =
      TRY(read_startup_request(*stream_, environment_.requires_tls, reader_, writer_));
  if (const auto* key = std::get_if<CancelKey>(&request)) {
    environment_.registry.cancel_statement(*key);
    return ConnectionState::kEnded;
  }
  if (refusal_) return Failure(*refusal_);
  auto& options = std::get<SessionOptions>(request);
  const Result<void> login = environment_.authenticator.authenticate(options, reader_, writer_);
  // A client that has no password yet disconnects, and then asks its user for one.
  if (!login && login.error()->code != ErrorCode::kConnectionFailure) {
    spdlog::warn(R"(login of user "{}" from {} failed with SQLSTATE {})",
                 absl::CHexEscape(options.user_name.substr(0, kMaxNameBytes)),
                 stream_->get_peer_host(), get_sqlstate(login.error()->code));
  }
  TRY(login);
  reader_.clear_deadline();
  reader_.allow_large_messages();
  // After kUnavailable, libpq tries its next host only if it has not received AuthenticationOk.
  writer_.begin_withholding();
  add_authentication_ok(writer_);
  Result<void> started = start_session(std::move(options));
  if (!started && started.error()->code == ErrorCode::kUnavailable) {
    writer_.discard_withheld_output();
  }
  writer_.end_withholding();
  TRY(std::move(started));
  CommandLoop& commands =
      commands_.emplace(reader_, writer_, copy_transfer_, *session_, environment_.admission);
  TRY(commands.send_ready_for_query());
  return commands.run();
}

Result<void> Connection::start_session(SessionOptions options) {
  if (options.database_name != environment_.database_name) {
    Failure failure = make_error(ErrorCode::kInvalidCatalogName, "database \"{}\" does not exist",
                                 options.database_name);
    failure.value()->hint = fmt::format("The only database is \"{}\".", environment_.database_name);
    return failure;
  }
  TRY(environment_.registry.reserve_session(cancel_key_, options));
  absl::Cleanup release_session = [this] { environment_.registry.release_session(); };

  options.process_id = cancel_key_.process_id;
  options.client_address = stream_->get_peer_host();
  options.close_connection = std::bind_front(&Connection::terminate, this);
  options.announce_notifications = [this] { announce_notifications(); };
  std::unique_ptr<Session> session =
      TRY(Session::create(*environment_.database, result_encoder_, options));
  if (refusal_) return Failure(*refusal_);
  session_ = std::move(session);
  std::move(release_session).Cancel();
  result_encoder_.set_context(session_->get_evaluation_context());
  writer_.add_message(BackendType::kBackendKeyData, [this](std::string& output) {
    append_big_endian(cancel_key_.process_id, output);
    output.append(cancel_key_.secret);
  });
  return {};
}

void Connection::announce_notifications() {
  if (!lifetime_) lifetime_ = std::make_shared<Connection*>(this);
  environment_.fibers->spawn([lifetime = std::weak_ptr(lifetime_)] {
    Connection* const connection = lifetime.expired() ? nullptr : *lifetime.lock();
    if (connection != nullptr && connection->commands_)
      connection->commands_->send_idle_notifications();
  });
}

void Connection::end_session() {
  if (!session_) return;
  commands_.reset();
  session_.reset();
  environment_.registry.release_session();
}

}  // namespace quorate::pgwire
