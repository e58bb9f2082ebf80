#include "sql/session/referential_actions.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <utility>

#include "sql/parser/format.h"
#include "sql/table/constraint_violation.h"
#include "sql/table/foreign_key.h"

namespace quorate {
namespace {

using Kind = ForeignKeyEvent::Kind;

// Returns `column = value` for each referencing column. The values are parameters from
// first_parameter on, unless constant is given.
std::vector<std::string> format_equalities(ForeignKeyReference constraint,
                                           std::size_t first_parameter,
                                           std::string_view constant = {}) {
  std::vector<std::string> equalities;
  equalities.reserve(constraint.foreign_key->column_indexes.size());
  for (const std::uint16_t column_index : constraint.foreign_key->column_indexes) {
    equalities.push_back(fmt::format(
        "{} = {}", quote_identifier(constraint.table->columns[column_index].name),
        constant.empty() ? fmt::format("${}", first_parameter + equalities.size()) : constant));
  }
  return equalities;
}

// Runs `command WHERE <the child has event.key>`, whose parameters are event.key and then new_key.
// Going through the planner gives the search an index, and the changes their own constraints.
// Returns whether there is a result row.
Result<bool> run_on_children(SessionContext& context, const ForeignKeyEvent& event,
                             std::string_view command, std::span<const Value> new_key = {}) {
  const auto [parent, index] = get_parent_index(*context.catalog, *event.constraint.foreign_key);
  std::vector<Value> parameters = event.key;
  parameters.insert(parameters.end(), new_key.begin(), new_key.end());
  std::vector<std::uint32_t> type_oids;
  for (std::size_t position = 0; position < parameters.size(); ++position) {
    const IndexColumn& column = index->columns[position % index->columns.size()];
    type_oids.push_back(get_oid(parent->columns[column.column_index].type.id));
  }
  const std::string sql = fmt::format("{} WHERE {}", command,
                                      fmt::join(format_equalities(event.constraint, 1), " AND "));
  const std::shared_ptr<ParsedStatement> statement =
      TRY(context.shared.statements.get_statement(sql, type_oids));
  const ExecutionLease execution(TRY(statement->get_plan(context, context.get_catalog())));
  TRY(execution->open(context, parameters));
  return execution->advance();
}

std::string format_child_name(const ForeignKeyEvent& event) {
  return fmt::format("{}.{}", kUserNamespace, quote_identifier(event.constraint.table->name));
}

Result<void> check_no_children(SessionContext& context, const ForeignKeyEvent& event) {
  if (!TRY(run_on_children(context, event, "SELECT FROM " + format_child_name(event)))) return {};
  if (event.kind == Kind::kChildWrite) {
    return make_missing_parent_violation(context, event.constraint, event.key);
  }
  const auto [child, foreign_key] = event.constraint;
  const auto [parent, index] = get_parent_index(*context.catalog, *foreign_key);
  return Failure(Error(
      {.code = ErrorCode::kForeignKeyViolation,
       .message = fmt::format(
           R"(update or delete on table "{}" violates foreign key constraint "{}" on table "{}")",
           parent->name, foreign_key->name, child->name),
       .detail = fmt::format(R"(Key {} is still referenced from table "{}".)",
                             describe_key(context, *parent, index->get_column_indexes(), event.key),
                             child->name),
       .table_name = child->name,
       .constraint_name = foreign_key->name}));
}

Result<void> update_children(SessionContext& context, const ForeignKeyEvent& event,
                             std::string_view constant, std::span<const Value> new_key = {}) {
  const std::string command = fmt::format(
      "UPDATE {} SET {}", format_child_name(event),
      fmt::join(format_equalities(event.constraint, event.key.size() + 1, constant), ", "));
  TRY(run_on_children(context, event, command, new_key));
  return {};
}

// Returns whether children of event.key may remain, so that the key needs a final check.
Result<bool> perform_action(SessionContext& context, const ForeignKeyEvent& event) {
  if (event.kind == Kind::kChildWrite) return true;
  const ForeignKey& foreign_key = *event.constraint.foreign_key;
  const bool is_delete = event.kind == Kind::kParentDelete;
  switch (is_delete ? foreign_key.on_delete : foreign_key.on_update) {
    case ReferentialAction::kNoAction:
      return true;
    case ReferentialAction::kRestrict:
      TRY(check_no_children(context, event));
      break;
    case ReferentialAction::kCascade:
      if (is_delete) {
        TRY(run_on_children(context, event, "DELETE FROM " + format_child_name(event)));
      } else {
        TRY(update_children(context, event, "", event.new_key));
      }
      break;
    case ReferentialAction::kSetNull:
      TRY(update_children(context, event, "NULL"));
      break;
    case ReferentialAction::kSetDefault:
      TRY(update_children(context, event, "DEFAULT"));
      return true;
  }
  return false;
}

}  // namespace

Result<void> enforce_foreign_keys(SessionContext& context) {
  if (context.foreign_key_events.empty()) return {};
  context.minimum_read_mode = ReadMode::kValidated;
  const absl::Cleanup restore_mode = [&] { context.minimum_read_mode = ReadMode::kSnapshot; };

  // An action adds the events of its own changes, so a cascade of any depth needs no recursion.
  std::vector<ForeignKeyEvent> unchecked_events;
  while (!context.foreign_key_events.empty()) {
    for (ForeignKeyEvent& event : std::exchange(context.foreign_key_events, {})) {
      if (TRY(perform_action(context, event))) unchecked_events.push_back(std::move(event));
    }
  }
  for (const ForeignKeyEvent& event : unchecked_events) {
    const ForeignKey& foreign_key = *event.constraint.foreign_key;
    if (!TRY(has_parent_row(context, foreign_key, event.key, get_parent_read_mode(foreign_key)))) {
      TRY(check_no_children(context, event));
    }
  }
  return {};
}

}  // namespace quorate
