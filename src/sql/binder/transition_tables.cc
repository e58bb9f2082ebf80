#include "sql/binder/transition_tables.h"

#include "base/check.h"
#include "types/record.h"

namespace quorate::binder {
namespace {

const TriggerCall* find_trigger_call(const StatementContext& context) {
  const StatementFrame* const caller = context.statement->caller;
  return caller == nullptr ? nullptr : caller->trigger_call;
}

Result<void> append_transition_rows(StatementContext& context, bool is_new, RowStore& output) {
  const TriggerCall* const call = find_trigger_call(context);
  CHECK(call != nullptr, "a plan that reads a transition table runs outside its trigger");
  std::vector<TypeId> types;
  for (const ColumnSchema& column : call->table->columns) {
    types.push_back(column.type.id);
  }
  RowStore* const changes = call->transition_rows;
  for (std::size_t index = 0; changes != nullptr && index < changes->get_row_count(); ++index) {
    TRY(context.transaction->check_for_interrupt());
    const std::span<const Value> fields = TRY(changes->read_row(index))[is_new ? 1 : 0].get_array();
    // A set function with one column returns no record.
    const Value row =
        fields.size() == 1 ? fields.front() : TRY(make_record(TypeId::kRecord, types, fields));
    TRY(output.append_row({&row, 1}));
  }
  return {};
}

}  // namespace

std::optional<plan::SetFunctionCall> bind_transition_table(StatementState& state,
                                                           const ast::QualifiedName& name) {
  const TriggerCall* const call = find_trigger_call(state.context);
  if (call == nullptr || !name.schema.empty() || state.current_view != nullptr ||
      state.new_view != nullptr) {
    return std::nullopt;
  }
  const bool is_new = name.name == call->trigger->new_table_name;
  const auto* table = state.context.catalog->find_object<TableSchema>(call->table->id);
  if (table == nullptr || (!is_new && name.name != call->trigger->old_table_name))
    return std::nullopt;
  const auto function = std::make_shared<SystemFunction>(SystemFunction{
      .name = name.name,
      .append_rows = [is_new](StatementContext& context, std::span<const Value> /*arguments*/,
                              RowStore& output) {
        return append_transition_rows(context, is_new, output);
      }});
  for (const ColumnSchema& column : table->columns) {
    function->output_fields.push_back({column.name, column.type});
  }
  plan::SetFunctionCall result{.name = name.name};
  for (const RecordField& field : function->output_fields) {
    result.function.columns.push_back({field.name, field.type.id});
  }
  result.first_slot = state.allocate_slots(table->columns.size());
  result.arguments.push_back(
      plan::make_expression(plan::SystemCall{function.get(), function}, {TypeId::kRecord}));
  return result;
}

}  // namespace quorate::binder
