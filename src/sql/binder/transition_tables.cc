#include "sql/binder/transition_tables.h"

#include "types/record.h"

namespace quorate::binder {
namespace {

// A statement without the variables of its routine, such as a prepared one, can outlive the call.
const TriggerCall* find_trigger_call(const StatementContext& context) {
  const StatementFrame& frame = *context.statement;
  return frame.caller == nullptr || frame.named_parameters == nullptr ? nullptr
                                                                      : frame.caller->trigger_call;
}

Result<void> append_transition_rows(StatementContext& context, bool is_new, RowStore& output) {
  const TriggerCall* const call = find_trigger_call(context);
  if (call == nullptr) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "reading a transition table outside its trigger is not supported");
  }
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

bool is_transition_table(const StatementState& state, const ast::QualifiedName& name) {
  const TriggerCall* const call = find_trigger_call(state.context);
  return call != nullptr && name.schema.empty() && state.current_view == nullptr &&
         state.new_view == nullptr &&
         (name.name == call->trigger->new_table_name || name.name == call->trigger->old_table_name);
}

std::optional<plan::SetFunctionCall> bind_transition_table(StatementState& state,
                                                           const ast::QualifiedName& name) {
  if (!is_transition_table(state, name)) return std::nullopt;
  const TriggerCall& call = *find_trigger_call(state.context);
  const bool is_new = name.name == call.trigger->new_table_name;
  const auto* table = state.context.catalog->find_object<TableSchema>(call.table->id);
  if (table == nullptr) return std::nullopt;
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
