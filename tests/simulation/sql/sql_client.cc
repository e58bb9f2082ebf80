#include "tests/simulation/sql/sql_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "runtime/fiber.h"

namespace quorate::simulation {
namespace {

bool is_lock_or_schema_change(std::string_view sql) {
  constexpr auto kCommands = std::to_array<std::string_view>(
      {"LOCK ", "CREATE ", "ALTER ", "DROP ", "TRUNCATE ", "REINDEX "});
  return !sql.starts_with("CREATE TEMP ") &&
         std::ranges::any_of(kCommands,
                             [&](std::string_view command) { return sql.starts_with(command); });
}

}  // namespace

using enum SqlTransactionRecord::Outcome;

Result<void> SqlClient::run_transaction(absl::FunctionRef<Result<void>()> body, BlockKind kind) {
  if (std::exchange(is_in_block_, true)) return body();
  history.transactions.push_back({.id = history.transactions.size(), .client_index = state.index});
  transaction_ = &history.transactions.back();
  is_interactive_ = random.draw_bool(0.4);
  has_sent_lock_or_schema_change_ = false;
  Result<void> result = run_block(body, kind);
  is_in_block_ = false;
  if (result) return result;
  if (result.error()->code != ErrorCode::kOutcomeUnknown) transaction_->outcome = kNotCommitted;
  // Under READ COMMITTED, it validates the reads that have followed LOCK or a schema change.
  const Result<Transcript> rollback = send_statements({"ROLLBACK"});
  CHECK(rollback || (is_read_committed && has_sent_lock_or_schema_change_ &&
                     rollback.error()->code == ErrorCode::kSerializationFailure));
  return result;
}

Result<void> SqlClient::set_conflict_policy(std::string_view policy) {
  TRY(query(fmt::format("SET quorate.on_conflict = {}", policy)));
  waits = policy == "wait";
  return {};
}

Result<void> SqlClient::run_block(absl::FunctionRef<Result<void>()> body, BlockKind kind) {
  TRY(set_conflict_policy(kind == BlockKind::kWaitingReadCommitted ||
                                  random.draw_bool(wait_probability)
                              ? "wait"
                              : random.draw_one_of({"error", "replay"})));
  is_read_committed = random.draw_bool(read_committed_probability) || (waits && random.draw_bool());
  if (waits && kind != BlockKind::kAny)
    is_read_committed = kind == BlockKind::kWaitingReadCommitted;
  TRY(write(is_read_committed
                ? "BEGIN ISOLATION LEVEL READ COMMITTED"
                : random.draw_one_of({waits ? "BEGIN ISOLATION LEVEL REPEATABLE READ" : "BEGIN",
                                      "BEGIN ISOLATION LEVEL REPEATABLE READ",
                                      "BEGIN ISOLATION LEVEL SERIALIZABLE"})));
  if (random.draw_bool(leading_read_probability)) {
    TRY(write(random.draw_one_of({"SELECT pg_sleep(0.02)", "SELECT count(*) FROM items"})));
  }
  TRY(body());
  // With a table per client, receipts cause no conflict that would hide a missing one.
  TRY(write(fmt::format("INSERT INTO receipts_{} VALUES ({})", state.index, transaction_->id)));
  if (is_interactive_ && random.draw_bool(0.2)) {
    transaction_->server_id = TRY(query("SELECT pg_current_xact_id()")).at(0);
  }
  if (random.draw_bool(0.05)) {
    unsent_writes_.emplace_back("ROLLBACK");
    return flush_writes();
  }
  transaction_->outcome = kUnknown;
  unsent_writes_.emplace_back("COMMIT");
  TRY(flush_writes());
  transaction_->outcome = kCommitted;
  history.last_acknowledged_id = state.last_committed_id = transaction_->id;
  return {};
}

Result<void> SqlClient::write(std::string sql) {
  unsent_writes_.push_back(std::move(sql));
  return is_interactive_ ? flush_writes() : Result<void>();
}

Result<void> SqlClient::flush_writes() {
  if (unsent_writes_.empty()) return {};
  const auto record_changes = [this, earlier = transaction_->changes](const Transcript& responses) {
    transaction_->changes = earlier;
    for (const std::string& response : responses) {
      add_quantity(transaction_->changes, response);
    }
  };
  // A one-shot block can commit without delivering the rows of its last execution.
  session_.on_command_complete = record_changes;
  const Result<Transcript> responses = send_statements(std::exchange(unsent_writes_, {}));
  session_.on_command_complete = nullptr;
  return responses.map(record_changes);
}

Result<Transcript> SqlClient::query(std::string sql) {
  TRY(flush_writes());
  Transcript rows = TRY(send_statements({std::move(sql)}));
  rows.pop_back();
  return rows;
}

Result<Transcript> SqlClient::send_statements(const std::vector<std::string>& statements) {
  sleep_fiber(random.draw_duration(10us, 3ms));
  const std::string text = fmt::to_string(fmt::join(statements, "; "));
  scheduler_.print_trace("client {} sends {}", state.index, text);
  has_sent_lock_or_schema_change_ |= std::ranges::any_of(statements, is_lock_or_schema_change);
  std::vector<Request> requests;
  for (const std::string& sql : statements) {
    requests.insert(requests.end(), {ParseRequest{.sql = sql}, BindRequest{}, ExecuteRequest{}});
  }
  Transcript responses =
      random.draw_bool() ? session_.execute_query(text) : session_.execute_batch(requests);
  std::erase(responses, "ParseComplete");
  std::erase(responses, "BindComplete");
  scheduler_.print_trace("client {} receives {}", state.index, fmt::join(responses, ", "));
  if (responses.back().starts_with("ERROR")) return Failure(Error(session_.last_error));
  return responses;
}

}  // namespace quorate::simulation
