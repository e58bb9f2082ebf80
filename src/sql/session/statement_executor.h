#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "sql/session/portal.h"
#include "sql/session/transaction_controller.h"

namespace quorate {

// Prepares, describes and executes single statements in the current transaction.
class StatementExecutor {
 public:
  using Columns = std::shared_ptr<const std::vector<ResultColumn>>;

  StatementExecutor(SessionContext& context, TransactionController& transactions,
                    PreparedStatementSet& statements, PortalSet& portals)
      : context_(context),
        transactions_(transactions),
        statements_(statements),
        portals_(portals) {}

  // Fails with kInFailedSqlTransaction if the transaction has failed and statement cannot end that.
  [[nodiscard]] Result<void> check_allowed(const ParsedStatement& statement) const;

  Result<std::shared_ptr<PreparedStatement>> prepare_statement(
      std::shared_ptr<ParsedStatement> statement);

  // Returns null if statement returns no rows.
  [[nodiscard]] Columns describe_result(const PreparedStatement& statement) const;

  // Takes the snapshot for the query of portal, and sets the columns that it has there. The next
  // statement to start must be that of portal.
  Result<void> plan_portal(Portal& portal);

  // Call at the Bind or DECLARE of a query. If it can have side effects or reads a setting, only
  // takes its snapshot and returns true. Each later fetch then reads the state at this call.
  Result<bool> try_defer_portal(Portal& portal, bool may_change_columns = false);

  // Executes the statement of portal, up to its first row. is_standalone says that the statement is
  // the whole transaction.
  Result<void> start_portal(Portal& portal, bool is_standalone);

  // Sends up to row_limit rows of a started portal, or all if that is 0. Returns their number.
  Result<std::uint64_t> send_rows(Portal& portal, std::uint64_t row_limit);

  void send_completion(const CommandTag& tag, std::uint64_t sent_row_count);

  // Call before a commit. Computes the remaining rows of each cursor WITH HOLD. A failure rolls the
  // transaction back.
  Result<void> hold_cursors();

  // Commits the statements that have run outside a transaction block.
  Result<void> commit_implicit_transaction();

 private:
  Result<CommandTag> start_query(const std::shared_ptr<PreparedStatement>& statement,
                                 std::span<const Value> parameters, Portal& portal);
  // Computes the first row_limit rows of a plan for which TransactionController::may_use_rows
  // holds.
  Result<void> run_waiting_query(const std::shared_ptr<CachedPlan>& plan,
                                 std::span<const Value> parameters, Portal& portal,
                                 std::uint64_t row_limit);
  // Like run_waiting_query for all rows, but returns false instead of causing a side effect.
  Result<bool> try_run_waiting_query(const std::shared_ptr<CachedPlan>& plan,
                                     std::span<const Value> parameters, Portal& portal);
  // Requires portal.waiting_plan and a running query.
  Result<void> compute_waiting_rows(Portal& portal, std::uint64_t row_limit);
  Result<CommandTag> start_deferred_query(Portal& portal);
  // Returns whether the transaction has created, altered or written table.
  [[nodiscard]] bool has_changed_table(const TableSchema* table) const;
  // Calls read, with the state of portal.snapshot in the context if there is one. read must
  // read row_limit rows, or all that remain.
  Result<void> read_portal(Portal& portal, std::uint64_t row_limit,
                           absl::FunctionRef<Result<void>()> read);
  Result<void> read_at_snapshot(Portal& portal, const PortalSnapshot& snapshot,
                                absl::FunctionRef<Result<void>()> read);
  Result<CommandTag> execute_copy(const ast::CopyStatement& statement, const Portal& portal);
  Result<std::uint64_t> execute_copy_in(const ast::CopyStatement& statement, const Portal& portal);
  Result<void> drop_all_temporary_objects(std::string_view command);
  Result<void> prepare_write(std::string_view command, StatementKind kind = StatementKind::kWrite);

  Result<CommandTag> execute_utility(const ast::DdlStatement& statement, Portal& portal);
  Result<CommandTag> execute_utility(const ast::BeginTransaction& statement, Portal& portal);
  Result<CommandTag> execute_utility(const ast::EndTransaction& statement, Portal& portal);
  Result<CommandTag> execute_utility(const ast::SavepointCommand& statement, Portal& portal);
  Result<CommandTag> execute_utility(const ast::SetSettings& statement, Portal& portal);
  Result<CommandTag> execute_utility(const ast::SetInitialSetting& statement, Portal& portal);
  Result<CommandTag> execute_utility(const ast::ShowSetting& statement, Portal& portal);
  Result<CommandTag> execute_utility(const ast::Prepare& statement, Portal& portal);
  Result<CommandTag> execute_utility(const ast::Execute& statement, Portal& portal);
  Result<CommandTag> execute_utility(const ast::Deallocate& statement, Portal& portal);
  Result<CommandTag> execute_utility(const ast::Discard& statement, Portal& portal);
  Result<CommandTag> execute_utility(const ast::DeclareCursor& statement, Portal& portal);
  Result<CommandTag> execute_utility(const ast::Fetch& statement, Portal& portal);
  Result<CommandTag> execute_utility(const ast::CloseCursor& statement, Portal& portal);
  Result<CommandTag> execute_utility(const ast::SetConstraints& statement, Portal& portal);
  Result<CommandTag> execute_utility(const ast::DoBlock& statement, Portal& portal);
  Result<CommandTag> execute_utility(const ast::NoOperation& statement, Portal& portal);
  Result<CommandTag> execute_utility(const ast::Listen& statement, Portal& portal);
  Result<CommandTag> execute_utility(const ast::Notify& statement, Portal& portal);
  Result<CommandTag> execute_utility(const ast::LockTables& statement, Portal& portal);

  SessionContext& context_;
  TransactionController& transactions_;
  PreparedStatementSet& statements_;
  PortalSet& portals_;
  // The argument of the current call of start_portal.
  // The last schema change, if that is a standalone CREATE INDEX without a name.
  std::shared_ptr<PreparedStatement> index_statement_;
  bool is_standalone_ = false;
  // By name, the statements that a SECURITY DEFINER routine has prepared.
  std::map<std::string, std::weak_ptr<PreparedStatement>> definer_statements_;
};

}  // namespace quorate
