#pragma once

#include <atomic>
#include <optional>
#include <random>

#include "cli/bench/fiber_thread.h"
#include "cli/bench/run_plan.h"
#include "cli/bench/statistics.h"
#include "cli/client/connection.h"

namespace quorate::bench {

// State that all clients of a run share.
struct RunContext {
  const RunPlan& plan;
  StatisticsCollector& statistics;
  // No transaction starts after this time. Moves to the present if the run is cut short.
  std::atomic<Clock::time_point> end_time = Clock::time_point::max();
};

// One depot service: a connection that retries conflicts, moves to the next writer when its own
// fails, and resolves an unknown outcome by sending the same idempotency key again.
class LoadClient {
 public:
  LoadClient(RunContext& context, const PlannedClient& client, FiberWaiter& waiter);

  // Opens the connections that the client starts the run with.
  Result<void> open_connections();

  std::size_t draw_class_index() { return class_distribution_(random_); }

  // Runs one transaction to its outcome and records it.
  void run_transaction(std::size_t class_index, Clock::time_point scheduled_time);

 private:
  // Advances writer_index to the first writer that accepts a connection, and tries each once.
  Result<client::Connection> connect_to_any_writer(std::size_t& writer_index);
  Result<client::Connection> connect_to_writer(std::size_t writer_index);
  [[nodiscard]] std::size_t get_next_writer_index(std::size_t writer_index) const {
    return (writer_index + 1) % context_.plan.dsns.size();
  }
  void switch_writer();
  void back_off(int conflict_count);
  Outcome retry_until_decided(const PlannedClass& transaction, TransactionResult& result);
  Result<Completion> execute_one_shot(const PlannedClass& transaction, const Variables& variables);
  Result<Completion> execute_interactive(const PlannedClass& transaction,
                                         const Variables& variables);
  // Runs BEGIN and the statements that follow it.
  Result<Completion> execute_block(const PlannedClass& transaction, const Variables& variables);
  Result<Completion> execute_procedure(const Procedure& procedure, const Variables& variables);
  Result<void> execute_statements(std::span<const PlannedStatement> statements,
                                  const Variables& variables);
  // Sends BEGIN or COMMIT, prepared if the statements of transaction are.
  Result<void> execute_command(const std::string& command, const PlannedClass& transaction);

  RunContext& context_;
  FiberWaiter& waiter_;
  VariableGenerator variable_generator_;
  std::mt19937_64 random_;
  std::discrete_distribution<std::size_t> class_distribution_;
  std::size_t region_;
  std::size_t writer_index_;
  client::StatementNaming statement_naming_ = client::StatementNaming::kUnnamed;
  std::optional<client::Connection> connection_;
  // To the next reachable writer. libpq 15 computes for milliseconds per connection, under a
  // process-wide lock, so without it a failover measures the client
  // (journal/decisions/failover.md). Off by default, because it doubles the connection count.
  std::optional<client::Connection> standby_connection_;
  std::size_t standby_writer_index_ = 0;
  // To the same writer. With RetryPolicy::kBackoff, each retry swaps it with connection_.
  std::optional<client::Connection> spare_connection_;
  // Whether the current attempt has sent everything that a commit needs.
  bool is_commit_sent_ = false;
};

}  // namespace quorate::bench
