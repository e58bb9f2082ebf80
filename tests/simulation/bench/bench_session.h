#pragma once

#include "cli/bench/run_plan.h"
#include "tests/support/test_session.h"

namespace quorate::simulation {

// A connection of the load generator to a simulated writer. Runs on a fiber of that writer.
class BenchSession final : public bench::ProcedureSession {
 public:
  // Each request takes round_trip in addition to its waits in the writer.
  BenchSession(Database& database, const bench::RunPlan& plan, Duration round_trip);

  // Executes transaction once. After a failure, no transaction block is open.
  Result<bench::Completion> run_attempt(const bench::PlannedClass& transaction,
                                        const bench::Variables& variables, bool is_interactive);

 private:
  struct Statement {
    std::string sql;
    std::vector<std::string> parameters;
  };

  Result<client::StatementResult> send_query(const std::string& sql) override;
  Result<client::StatementResult> send_statement(const char* sql,
                                                 std::span<const char* const> parameters) override;
  void sleep_for(Duration duration) override;

  Result<bench::Completion> run_statements(const bench::PlannedClass& transaction,
                                           const bench::Variables& variables, bool is_interactive);
  Result<client::StatementResult> send_pipeline(std::span<const Statement> statements);
  // Returns the result of the last statement that execute runs.
  Result<client::StatementResult> run_round_trip(absl::FunctionRef<Transcript()> execute);

  TestSession session_;
  Duration round_trip_;
  // The names of the prepared statements, by their text.
  std::map<std::string, std::string> statement_names_;
};

}  // namespace quorate::simulation
