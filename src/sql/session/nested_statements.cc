#include "sql/session/nested_statements.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <bit>

#include "sql/plan/privileges.h"
#include "sql/plan_cache/plan_properties.h"
#include "txn/conflict_error.h"

namespace quorate {
namespace {

// Leaves most of a connection's stack to the innermost statement, which can have expressions of
// kMaxNestingDepth.
constexpr std::uintptr_t kMaxNestedStackBytes = std::uintptr_t{2} << 20U;

TableAccess get_nested_access(const StatementFrame& frame) {
  return std::min(frame.nested_access, frame.access_limit);
}

// These would end the transaction, talk to the client, or leave state that a re-execution keeps.
std::optional<std::string_view> find_unsupported_command(const ParsedStatement& statement) {
  const std::optional<ast::Statement>& syntax = statement.get_syntax();
  if (syntax && std::holds_alternative<ast::CopyStatement>(syntax->body)) return "COPY";
  if (statement.is_any_utility<ast::BeginTransaction, ast::EndTransaction, ast::SavepointCommand>())
    return "transaction control";
  if (statement.is_any_utility<ast::DeclareCursor, ast::Fetch, ast::CloseCursor>())
    return "a cursor";
  if (statement.is_any_utility<ast::Discard>()) return "DISCARD";
  return std::nullopt;
}

bool is_catchable(ErrorCode code) {
  return is_data_error(code) && code != ErrorCode::kConnectionFailure &&
         code != ErrorCode::kOutcomeUnknown && code != ErrorCode::kDataCorrupted;
}

}  // namespace

Result<NestedResult> NestedStatementExecutor::execute_statement(const NestedStatement& statement,
                                                                RowConsumer consume_row) {
  TRY(check_depth());
  StatementFrame& caller = *context_.statement;
  StatementFrame frame{.named_parameters = statement.names,
                       .access_limit = get_nested_access(caller),
                       .is_reading_ahead = caller.is_reading_ahead,
                       .is_running_plan = caller.is_running_plan};
  context_.statement = &frame;
  context_.foreign_key_events.swap_events(frame.suspended_events);
  ++depth_;
  const absl::Cleanup pop_frame = [&] {
    context_.statement = &caller;
    context_.foreign_key_events.swap_events(frame.suspended_events);
    --depth_;
  };
  Portal portal;
  TRY(start_portal(statement, portal));
  std::uint64_t row_count = 0;
  while (true) {
    Result<std::optional<std::span<const Value>>> result = portal.rows.read_row();
    if (!result) return transactions_.confirm_failure(std::move(result.error()));
    const std::optional<std::span<const Value>> row = *result;
    if (!row) break;
    ++row_count;
    if (!TRY(consume_row(*row))) break;
  }
  return NestedResult{.columns = portal.columns,
                      .row_count = std::max(portal.tag.value_or(CommandTag()).get_count(row_count),
                                            portal.rows.get_changed_row_count()),
                      .is_query = statement.parsed->is_query()};
}

Result<void> NestedStatementExecutor::check_for_interrupt() {
  if (!transactions_.has_snapshot()) TRY(transactions_.acquire_snapshot());
  return context_.transaction->check_for_interrupt();
}

Result<void> NestedStatementExecutor::check_depth() {
  const auto address = std::bit_cast<std::uintptr_t>(__builtin_frame_address(0));
  if (depth_ == 0) stack_address_ = address;
  if (depth_ < kMaxStatementDepth && stack_address_ - address < kMaxNestedStackBytes) return {};
  return make_error(ErrorCode::kStatementTooComplex,
                    "nested statements exceed the limit of {} levels or {} bytes of stack",
                    kMaxStatementDepth, kMaxNestedStackBytes);
}

Result<void> NestedStatementExecutor::start_portal(const NestedStatement& statement,
                                                   Portal& portal) {
  if (const auto command = find_unsupported_command(*statement.parsed)) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "{} inside another statement is not supported", *command);
  }
  const TableAccess access = context_.statement->access_limit;
  if (access == TableAccess::kFull) {
    if (context_.transaction_state.execution.has_new_lock) TRY(transactions_.handle_new_lock());
    TRY(transactions_.acquire_snapshot());
  } else if (context_.catalog != context_.get_catalog().get()) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "a nested statement is not supported in a schema change, or in a cursor "
                      "that precedes one");
  }
  auto prepared = PreparedStatement::create(statement.parsed, context_);
  // Under READ COMMITTED, a newer catalog can have the missing name.
  if (!prepared && access == TableAccess::kFull)
    prepared = executor_.prepare_statement(statement.parsed);
  portal.statement = TRY(std::move(prepared));
  const std::size_t parameter_count = portal.statement->get_parameter_types().size();
  if (parameter_count != statement.parameters.size()) {
    return make_error(ErrorCode::kUndefinedParameter, "there is no parameter ${}", parameter_count);
  }
  portal.parameters.assign(statement.parameters.begin(), statement.parameters.end());

  const std::shared_ptr<CachedPlan> plan =
      statement.parsed->is_query() ? TRY(portal.statement->get_current_plan(context_)) : nullptr;
  if (plan && plan->kind == StatementKind::kRead) {
    const bool is_expression = plan->plan->accesses.empty() && !scans_virtual_table(*plan->plan);
    const bool needs_replay_entry = context_.transaction_state.replay_log.is_recording() &&
                                    !context_.statement->is_running_plan;
    if (access == TableAccess::kFull ? is_expression && !needs_replay_entry
                                     : is_expression || access == TableAccess::kRead) {
      return start_inline_query(plan, portal);
    }
  }
  if (access == TableAccess::kFull) return executor_.start_portal(portal, /*is_standalone=*/false);
  return make_error(ErrorCode::kFeatureNotSupported, "a nested statement that {} is not supported",
                    access == TableAccess::kRead ? "writes during a scan"
                                                 : "uses a table or writes during a write");
}

Result<void> NestedStatementExecutor::start_inline_query(const std::shared_ptr<CachedPlan>& plan,
                                                         Portal& portal) {
  if (!plan->plan->accesses.empty()) {
    TRY(check_plan_privileges(context_, *plan->plan));
    context_.transaction_state.execution.has_read_tables = true;
    TRY(transactions_.record_plan(*plan->plan));
  }
  portal.columns = {plan->plan, &plan->plan->columns};
  return portal.rows.open(context_, plan, portal.parameters, /*digest=*/nullptr);
}

Result<std::optional<Error>> NestedStatementExecutor::run_subtransaction(
    absl::FunctionRef<Result<void>()> body) {
  if (get_nested_access(*context_.statement) != TableAccess::kFull) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "a subtransaction inside a statement that uses a table is not supported");
  }
  const std::size_t savepoint_index = TRY(transactions_.create_savepoint(""));
  Result<void> result = body();
  const bool is_caught = !result && is_catchable(result.error()->code);
  if (is_caught) {
    undo_log_.roll_back_to(savepoint_index);
    // Neither a replay nor a rebase knows which writes have been undone.
    context_.transaction_state.replay_log.stop_recording();
    if (context_.is_one_shot()) context_.transaction->enforce_leaf_conflicts();
  }
  TRY(undo_log_.release_savepoint(savepoint_index));
  if (is_caught) return std::optional(std::move(result.error()));
  TRY(std::move(result));
  return std::nullopt;
}

}  // namespace quorate
