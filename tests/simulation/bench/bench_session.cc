#include "tests/simulation/bench/bench_session.h"

#include <absl/strings/str_split.h>

#include "runtime/fiber.h"

namespace quorate::simulation {

using bench::Completion;

BenchSession::BenchSession(Database& database, const bench::RunPlan& plan, Duration round_trip)
    : ProcedureSession(plan.options), session_(database), round_trip_(round_trip) {
  for (const std::string& statement : plan.set_statements) {
    session_.run_statements(statement);
  }
}

Result<Completion> BenchSession::run_attempt(const bench::PlannedClass& transaction,
                                             const bench::Variables& variables,
                                             bool is_interactive) {
  if (!is_interactive) return run_statements(transaction, variables, is_interactive);
  TRY(send_query("BEGIN"));
  Result<Completion> completion = run_statements(transaction, variables, is_interactive);
  const bool commits = completion == Completion::kCommit;
  if (commits) sleep_for(std::chrono::milliseconds(get_options().commit_pause_ms));
  TRY(send_query(commits ? "COMMIT" : "ROLLBACK"));
  return completion;
}

Result<Completion> BenchSession::run_statements(const bench::PlannedClass& transaction,
                                                const bench::Variables& variables,
                                                bool is_interactive) {
  if (transaction.procedure) return transaction.procedure(*this, variables);
  std::vector<Statement> pipeline;
  for (const bench::PlannedStatement& statement : transaction.statements) {
    pipeline.push_back({.sql = statement.sql.sql});
    for (const bench::VariablePointer variable : statement.sql.parameters) {
      pipeline.back().parameters.push_back(std::to_string(variables.*variable));
    }
    if (is_interactive) TRY(send_pipeline(std::exchange(pipeline, {})));
  }
  if (!is_interactive) TRY(send_pipeline(pipeline));
  return Completion::kCommit;
}

void BenchSession::sleep_for(Duration duration) {
  if (duration > Duration::zero()) sleep_fiber(duration);
}

Result<client::StatementResult> BenchSession::send_query(const std::string& sql) {
  return run_round_trip([&] { return session_.execute_query(sql); });
}

Result<client::StatementResult> BenchSession::send_statement(
    const char* sql, std::span<const char* const> parameters) {
  const Statement statement{sql, {parameters.begin(), parameters.end()}};
  return send_pipeline({&statement, 1});
}

Result<client::StatementResult> BenchSession::send_pipeline(std::span<const Statement> statements) {
  std::vector<Request> requests;
  std::vector<std::vector<std::optional<std::string_view>>> parameter_lists;
  for (const auto& [sql, parameters] : statements) {
    const auto [entry, is_new] =
        statement_names_.try_emplace(sql, std::to_string(statement_names_.size()));
    const std::string& name = entry->second;
    if (is_new) session_.execute_batch({ParseRequest{.statement_name = name, .sql = sql}});
    parameter_lists.emplace_back(parameters.begin(), parameters.end());
    requests.emplace_back(
        BindRequest{.statement_name = name, .parameters = parameter_lists.back()});
    requests.emplace_back(ExecuteRequest{});
  }
  return run_round_trip([&] { return session_.execute_batch(requests); });
}

Result<client::StatementResult> BenchSession::run_round_trip(
    absl::FunctionRef<Transcript()> execute) {
  sleep_for(round_trip_);
  Transcript responses = execute();
  const std::string tag = std::move(responses.back());
  if (tag.starts_with("ERROR")) return Failure(Error(session_.last_error));
  responses.pop_back();
  std::erase(responses, "BindComplete");
  client::StatementResult result{
      .row_count = bench::parse_integer(tag.substr(tag.rfind(' ') + 1)).value_or(-1)};
  for (const std::string& row : responses) {
    result.rows.push_back(absl::StrSplit(row, '|'));
    std::ranges::replace(result.rows.back(), std::string("NULL"), std::string());
  }
  return result;
}

}  // namespace quorate::simulation
