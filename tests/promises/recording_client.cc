#include "tests/promises/recording_client.h"

#include <algorithm>
#include <thread>

namespace quorate::promises {

using std::chrono::milliseconds;

RecordingClient::RecordingClient(RecordingContext& context, int client_index,
                                 const ClientProfile& profile, std::uint64_t seed)
    : context_(context),
      random_(seed),
      record_template_{.client_index = client_index,
                       .is_serializable = profile.is_serializable,
                       .is_strong = profile.is_strong,
                       .is_replayed = profile.is_replayed},
      profile_(profile) {}

void RecordingClient::run_step() {
  if (!connection_ && !connect_to_random_writer()) {
    connection_.reset();
    std::this_thread::sleep_for(milliseconds(20));
    return;
  }
  TransactionRecord& record = records_.emplace_back(record_template_);
  record.id = context_.next_id++;
  record.is_interactive = draw_event(0.5);
  record.operations = draw_operations();
  record.start_time = get_current_time();
  const Result<void> result =
      record.is_interactive ? execute_interactive(record) : execute_one_shot(record);
  record.end_time = get_current_time();
  if (!record.server_id.empty()) pending_status_records_.push_back(&record);
  if (!result) {
    handle_error(record, result.error());
  } else if (record.outcome == Outcome::kCommitted && has_appends(record)) {
    last_appended_keys_.clear();
    for (const Operation& operation : record.operations) {
      if (operation.kind == OperationKind::kAppend) last_appended_keys_.push_back(operation.key);
    }
    if (draw_event(0.02)) connection_.reset();
  }
}

bool RecordingClient::resolve_outcomes() {
  if (!pending_status_records_.empty() && connect_to_random_writer()) {
    static_cast<void>(query_pending_statuses());
  }
  connection_.reset();
  return pending_status_records_.empty();
}

Result<void> RecordingClient::connect_to_random_writer() {
  record_template_.writer_index =
      profile_.observed_writer_index.value_or(static_cast<int>(random_() % context_.dsns.size()));
  connection_ =
      TRY(client::Connection::open(context_.dsns[record_template_.writer_index], profile_.timeout));
  is_new_connection_ = true;
  TRY(connection_->execute(
      fmt::format("SET default_transaction_isolation = '{}'; SET quorate.read_consistency = '{}'; "
                  "SET quorate.on_conflict = '{}'",
                  record_template_.is_serializable ? "serializable" : "repeatable read",
                  record_template_.is_strong ? "strong" : "session",
                  record_template_.is_replayed ? "replay" : "error")));
  // Asking can bring the writer up to date, so it is sometimes left out to keep the test of
  // read-your-writes strict.
  return draw_event(0.5) ? query_pending_statuses() : Result<void>();
}

Result<void> RecordingClient::query_pending_statuses() {
  for (auto entry = pending_status_records_.begin(); entry != pending_status_records_.end();) {
    TransactionRecord& record = **entry;
    const auto rows =
        connection_->execute(fmt::format("SELECT pg_xact_status('{}')", record.server_id));
    record.server_status = rows ? rows->at(0).at(0) : client::describe_error(rows.error());
    if (!rows && rows.error()->code == ErrorCode::kConnectionFailure) return Failure(rows.error());
    const bool is_decided =
        record.server_status == "committed" || record.server_status == "aborted";
    entry = is_decided ? pending_status_records_.erase(entry) : entry + 1;
  }
  return {};
}

std::vector<Operation> RecordingClient::draw_operations() {
  std::vector<Operation> operations;
  if (std::exchange(is_new_connection_, false) && !last_appended_keys_.empty()) {
    for (const Key key : last_appended_keys_) {
      operations.push_back({.kind = OperationKind::kRead, .key = key});
    }
    return operations;
  }
  const bool is_serializable = record_template_.is_serializable;
  const bool is_read_only = profile_.observed_writer_index || draw_event(0.2);
  const std::size_t operation_count = 1 + random_() % (is_read_only ? 8 : 4);
  KeyGenerator& key_generator =
      profile_.uses_indexed_keys ? context_.indexed_key_generator : context_.key_generator;
  std::vector<Key> appended_keys;
  while (operations.size() < operation_count) {
    if (is_read_only || draw_event(0.5)) {
      const bool is_locking = !is_read_only && draw_event(0.3);
      operations.push_back(
          {.kind = is_locking ? OperationKind::kReadForUpdate : OperationKind::kRead,
           .key = key_generator.draw_read_key(is_serializable, random_)});
    } else if (const Key key = key_generator.draw_append_key(is_serializable, random_);
               std::ranges::count(appended_keys, key) == 0) {
      appended_keys.push_back(key);
      operations.push_back({.kind = OperationKind::kAppend, .key = key});
    }
  }
  return operations;
}

Result<void> RecordingClient::execute_one_shot(TransactionRecord& record) {
  std::string sql;
  for (const Operation& operation : record.operations) {
    sql += format_operation(operation, record.id);
  }
  // A write that matches no row lets a reader see what writers see, yet leaves nothing to commit.
  record.has_empty_write = draw_event(0.3);
  if (record.has_empty_write) sql += "DELETE FROM promise_lists WHERE list_id = -2";
  std::vector<client::Rows> results = TRY(connection_->execute_statements(sql));
  if (record.has_empty_write && !results.empty()) results.pop_back();
  if (results.size() != record.operations.size()) {
    return make_error(ErrorCode::kProtocolViolation, "{} results for {} statements", results.size(),
                      record.operations.size());
  }
  for (std::size_t index = 0; index < results.size(); ++index) {
    set_answer(record.operations[index], results[index]);
  }
  record.outcome = Outcome::kCommitted;
  return {};
}

Result<void> RecordingClient::execute_interactive(TransactionRecord& record) {
  TRY(connection_->execute("BEGIN"));
  for (Operation& operation : record.operations) {
    // A replay succeeds on a changed list only if the client has not seen that list.
    if (record.is_replayed && operation.kind == OperationKind::kAppend &&
        &operation == &record.operations.back()) {
      TRY(connection_->execute(format_blind_append(operation.key, record.id)));
      break;
    }
    set_answer(operation, TRY(connection_->execute(format_operation(operation, record.id))));
    operation.answer_time = get_current_time();
  }
  if (has_appends(record) && draw_event(0.5)) {
    record.server_id = TRY(connection_->execute("SELECT pg_current_xact_id()")).at(0).at(0);
  }
  if (draw_event(0.05)) {
    record.outcome = Outcome::kAborted;
    return connection_->roll_back();
  }
  record.commit_send_time = get_current_time();
  TRY(connection_->execute("COMMIT"));
  record.outcome = Outcome::kCommitted;
  return {};
}

void RecordingClient::handle_error(TransactionRecord& record, const Error& error) {
  const bool is_disconnected = error->code == ErrorCode::kConnectionFailure;
  const bool is_commit_sent = !record.is_interactive || record.commit_send_time != 0;
  const bool is_unknown = is_disconnected || error->code == ErrorCode::kOutcomeUnknown;
  record.outcome = is_unknown && is_commit_sent ? Outcome::kUnknown : Outcome::kAborted;
  record.sqlstate = get_sqlstate(error->code);
  record.error_message = error->message;
  if (is_disconnected || !connection_->roll_back()) {
    connection_.reset();
  } else if (error->code != ErrorCode::kSerializationFailure) {
    // Staying on a writer that refuses shows what it answers as it recovers.
    std::this_thread::sleep_for(milliseconds(20));
    if (!profile_.observed_writer_index && draw_event(0.02)) connection_.reset();
  }
}

}  // namespace quorate::promises
