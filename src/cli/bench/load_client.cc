#include "cli/bench/load_client.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>

#include "cli/bench/workload.h"

namespace quorate::bench {
namespace {

using std::chrono::milliseconds;

// The pause after every writer has failed once.
constexpr auto kReconnectDelay = milliseconds(100);
// How long after the end of the run a client still tries to resolve an unknown outcome.
constexpr auto kResolutionTimeout = std::chrono::seconds(30);
// Startup, when all clients connect at once, and bulk updates get this instead of timeout_ms.
constexpr auto kLongTimeout = std::chrono::seconds(60);
// The limit of the delay before a retry starts here and doubles with each conflict, up to 512 ms.
constexpr auto kInitialBackoff = std::chrono::microseconds(2'000);
constexpr int kMaxBackoffDoublings = 8;

bool is_conflict(ErrorCode code) {
  return code == ErrorCode::kSerializationFailure || code == ErrorCode::kDeadlockDetected;
}

bool hides_outcome(ErrorCode code) {
  return code == ErrorCode::kConnectionFailure || code == ErrorCode::kOutcomeUnknown;
}

Result<void> enqueue_statement(client::Connection& connection, const PlannedStatement& statement,
                               const Variables& variables) {
  constexpr std::size_t kInlineCount = 8;
  absl::InlinedVector<std::array<char, 24>, kInlineCount> texts(statement.sql.parameters.size());
  absl::InlinedVector<const char*, kInlineCount> parameters;
  for (const VariablePointer variable : statement.sql.parameters) {
    char* text = texts[parameters.size()].data();
    *fmt::format_to(text, "{}", variables.*variable) = '\0';
    parameters.push_back(text);
  }
  return connection.enqueue_execute(statement.name, parameters);
}

class ConnectionSession final : public ProcedureSession {
 public:
  ConnectionSession(client::Connection& connection, client::StatementNaming naming,
                    const RunOptions& options, FiberWaiter& waiter)
      : ProcedureSession(options), connection_(connection), naming_(naming), waiter_(waiter) {}

 private:
  Result<client::StatementResult> send_query(const std::string& sql) override {
    return connection_.execute_statement(sql);
  }
  Result<client::StatementResult> send_statement(const char* sql,
                                                 std::span<const char* const> parameters) override {
    return connection_.execute_with_parameters(sql, parameters, naming_);
  }
  void sleep_for(std::chrono::microseconds duration) override {
    waiter_.sleep_until(Clock::now() + duration);
  }

  client::Connection& connection_;
  client::StatementNaming naming_;
  FiberWaiter& waiter_;
};

}  // namespace

LoadClient::LoadClient(RunContext& context, const PlannedClient& client, FiberWaiter& waiter)
    : context_(context),
      waiter_(waiter),
      variable_generator_(client.constants, context.plan.scale, client.seed),
      random_(scramble_bits(client.seed)),
      region_(client.constants.region_id),
      writer_index_(client.writer_index) {
  std::vector<int> weights;
  std::ranges::transform(context.plan.classes, std::back_inserter(weights), &PlannedClass::weight);
  class_distribution_ = {weights.begin(), weights.end()};
  if (std::bernoulli_distribution(context.plan.options.named_statement_percent / 100)(random_)) {
    statement_naming_ = client::StatementNaming::kNamed;
  }
}

Result<void> LoadClient::open_connections() {
  connection_ = TRY(connect_to_any_writer(writer_index_));
  const RunOptions& options = context_.plan.options;
  if (options.opens_standby_connections) {
    standby_writer_index_ = get_next_writer_index(writer_index_);
    standby_connection_ = TRY(connect_to_any_writer(standby_writer_index_));
  }
  if (options.retry_policy == RetryPolicy::kBackoff) {
    spare_connection_ = TRY(connect_to_writer(writer_index_));
  }
  waiter_.forget_socket();
  return {};
}

Result<client::Connection> LoadClient::connect_to_any_writer(std::size_t& writer_index) {
  for (std::size_t try_count = 1;; ++try_count) {
    Result<client::Connection> connection = connect_to_writer(writer_index);
    if (connection) return connection;
    waiter_.forget_socket();
    writer_index = get_next_writer_index(writer_index);
    if (try_count == context_.plan.dsns.size()) return Failure(connection.error());
  }
}

Result<client::Connection> LoadClient::connect_to_writer(std::size_t writer_index) {
  const RunPlan& plan = context_.plan;
  const bool is_starting = context_.end_time.load() == Clock::time_point::max();
  client::Connection connection = TRY(client::Connection::open(
      plan.dsns[writer_index], is_starting ? kLongTimeout : milliseconds(plan.options.timeout_ms),
      waiter_));
  for (const std::string& statement : plan.set_statements) {
    TRY(connection.execute(statement));
  }
  TRY(connection.enqueue_prepare("BEGIN", "BEGIN"));
  TRY(connection.enqueue_prepare("COMMIT", "COMMIT"));
  for (const PlannedClass& transaction : plan.classes) {
    for (const PlannedStatement& statement : transaction.statements) {
      TRY(connection.enqueue_prepare(statement.name, statement.sql.sql));
    }
  }
  TRY(connection.run_pipeline([](const PGresult& /*result*/) {}));
  return connection;
}

void LoadClient::switch_writer() {
  writer_index_ =
      standby_connection_ ? standby_writer_index_ : get_next_writer_index(writer_index_);
  connection_ = std::exchange(standby_connection_, std::nullopt);
  spare_connection_.reset();
  waiter_.forget_socket();
}

void LoadClient::back_off(int conflict_count) {
  const auto doubling_count =
      static_cast<unsigned>(std::min(conflict_count - 1, kMaxBackoffDoublings));
  const auto limit = kInitialBackoff * (1U << doubling_count);
  waiter_.sleep_until(Clock::now() + limit * std::uniform_int_distribution(50, 100)(random_) / 100);
  std::swap(connection_, spare_connection_);
  waiter_.forget_socket();
}

void LoadClient::run_transaction(std::size_t class_index, Clock::time_point scheduled_time) {
  const PlannedClass& transaction = context_.plan.classes[class_index];
  TransactionResult result = {.class_index = class_index,
                              .is_read_only = transaction.commit_count_name.empty(),
                              .region = region_,
                              .scheduled_time = scheduled_time};
  result.outcome = retry_until_decided(transaction, result);
  result.writer_index = writer_index_;
  result.finish_time = Clock::now();
  context_.statistics.record_transaction(result);
}

Outcome LoadClient::retry_until_decided(const PlannedClass& transaction,
                                        TransactionResult& result) {
  const RunOptions& options = context_.plan.options;
  if (options.draws_regions) variable_generator_.draw_region();
  const Variables& variables = variable_generator_.draw_variables();
  const bool is_interactive =
      std::bernoulli_distribution(transaction.interactive_probability)(random_);
  // Whether an earlier attempt may have committed.
  bool is_in_doubt = false;
  const auto run_attempt = [&]() -> Result<Completion> {
    is_commit_sent_ = false;
    if (!connection_) connection_ = TRY(connect_to_any_writer(writer_index_));
    connection_->set_timeout(
        transaction.name == kBulkUpdateClass ? kLongTimeout : milliseconds(options.timeout_ms));
    return is_interactive ? execute_interactive(transaction, variables)
                          : execute_one_shot(transaction, variables);
  };
  while (true) {
    const Result<Completion> attempt = run_attempt();
    if (attempt == Completion::kCommit) return Outcome::kCommitted;
    if (attempt == Completion::kRollBack) return Outcome::kRolledBack;
    const ErrorCode code = attempt.error()->code;
    if (code == ErrorCode::kUniqueViolation && is_in_doubt) return Outcome::kCommitted;
    context_.statistics.record_error(get_sqlstate(code), attempt.error()->message);

    bool can_retry = true;
    if (is_conflict(code)) {
      result.conflict_causes.insert(get_conflict_cause(attempt.error()->message));
      const int max_tries = options.retry_policy == RetryPolicy::kNever ? 1 : options.max_tries;
      can_retry = ++result.conflict_count < max_tries || is_in_doubt;
      if (can_retry && options.retry_policy == RetryPolicy::kBackoff)
        back_off(result.conflict_count);
    } else if (hides_outcome(code) || code == ErrorCode::kUnavailable) {
      is_in_doubt |= hides_outcome(code) && is_commit_sent_;
      can_retry = is_in_doubt ? transaction.is_idempotent : Clock::now() < context_.end_time.load();
      if (connection_) {
        ++result.failover_count;
        switch_writer();
      } else {
        waiter_.sleep_until(Clock::now() + kReconnectDelay);
      }
    } else {
      context_.statistics.record_unexpected_result(
          fmt::format("{}: {}", transaction.name, client::describe_error(attempt.error())));
      can_retry = false;
    }
    if (!can_retry || Clock::now() - kResolutionTimeout > context_.end_time.load()) {
      return is_in_doubt ? Outcome::kUnresolved : Outcome::kFailed;
    }
  }
}

Result<Completion> LoadClient::execute_one_shot(const PlannedClass& transaction,
                                                const Variables& variables) {
  is_commit_sent_ = true;
  if (transaction.procedure) return execute_procedure(transaction.procedure, variables);
  TRY(execute_statements(transaction.statements, variables));
  return Completion::kCommit;
}

Result<Completion> LoadClient::execute_interactive(const PlannedClass& transaction,
                                                   const Variables& variables) {
  Result<Completion> completion = execute_block(transaction, variables);
  if (completion == Completion::kCommit) {
    const milliseconds pause(context_.plan.options.commit_pause_ms);
    if (pause.count() > 0) waiter_.sleep_until(Clock::now() + pause);
    is_commit_sent_ = true;
    TRY(execute_command("COMMIT", transaction));
  } else if (completion || completion.error()->code != ErrorCode::kConnectionFailure) {
    TRY(connection_->roll_back());
  }
  return completion;
}

Result<Completion> LoadClient::execute_block(const PlannedClass& transaction,
                                             const Variables& variables) {
  TRY(execute_command("BEGIN", transaction));
  if (transaction.procedure) return execute_procedure(transaction.procedure, variables);
  for (const PlannedStatement& statement : transaction.statements) {
    TRY(execute_statements({&statement, 1}, variables));
  }
  return Completion::kCommit;
}

Result<Completion> LoadClient::execute_procedure(const Procedure& procedure,
                                                 const Variables& variables) {
  ConnectionSession session(*connection_, statement_naming_, context_.plan.options, waiter_);
  return procedure(session, variables);
}

Result<void> LoadClient::execute_statements(std::span<const PlannedStatement> statements,
                                            const Variables& variables) {
  for (const PlannedStatement& statement : statements) {
    TRY(enqueue_statement(*connection_, statement, variables));
  }
  auto statement = statements.begin();
  return connection_->run_pipeline([&](PGresult& result) {
    if (client::get_row_count(result) != statement->expected_row_count) {
      context_.statistics.record_unexpected_result(fmt::format(
          "statement {} returned \"{}\", expected {} rows (region_id {}, shipment_id {})",
          statement->name, PQcmdStatus(&result), statement->expected_row_count, variables.region_id,
          variables.shipment_id));
    }
    ++statement;
  });
}

Result<void> LoadClient::execute_command(const std::string& command,
                                         const PlannedClass& transaction) {
  if (transaction.procedure) {
    TRY(connection_->execute(command));
    return {};
  }
  TRY(connection_->enqueue_execute(command));
  return connection_->run_pipeline([](const PGresult& /*result*/) {});
}

}  // namespace quorate::bench
