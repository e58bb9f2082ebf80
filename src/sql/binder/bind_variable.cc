#include "sql/binder/bind_variable.h"

#include <algorithm>
#include <limits>

#include "sql/binder/bind_record.h"
#include "sql/binder/coercion.h"
#include "sql/catalog/column_collation.h"

namespace quorate::binder {
namespace {

// In first.second, the first name is a label or a variable with fields, whichever is innermost.
const NamedParameter* find_entry(const NamedParameters& names,
                                 const ast::ColumnReference& reference) {
  const auto entry = std::ranges::find_if(names.entries, [&](const NamedParameter& candidate) {
    if (candidate.qualifier == reference.table) return candidate.name == reference.column;
    return candidate.qualifier.empty() && candidate.has_fields && candidate.name == reference.table;
  });
  return entry == names.entries.end() ? nullptr : &*entry;
}

bool names_column(const Scope& scope, const ast::ColumnReference& reference) {
  const Result<const ScopeColumn*> column = resolve_column(scope, reference);
  return column || column.error()->code == ErrorCode::kAmbiguousColumn ||
         find_whole_row(scope, reference) != nullptr;
}

// The field of a table's row has the collation of its column.
plan::Collation get_field_collation(const Catalog& catalog, TypeId row_type,
                                    std::string_view name) {
  const CatalogObject* const object = catalog.find_type_object(row_type);
  if (object == nullptr) return plan::Collation::kDefault;
  const std::span<const ColumnSchema> columns = get_object_columns(*object);
  const auto column = std::ranges::find(columns, name, &ColumnSchema::name);
  return column != columns.end() && has_c_collation(catalog, get_object_id(*object), *column)
             ? plan::Collation::kC
             : plan::Collation::kDefault;
}

Result<Expression> bind_entry(const Clause& clause, const NamedParameter& entry) {
  const auto bind_parameter = [&](std::size_t offset) {
    const auto index = static_cast<std::uint32_t>(entry.number - 1 + offset);
    return plan::make_expression(
        plan::ParameterReference{index},
        clause.state.context.statement->named_parameters->declared_types.at(index));
  };
  if (entry.kind == NamedParameter::Kind::kValue) {
    Expression value = bind_parameter(0);
    if (!entry.c_collation_flags.empty() && entry.c_collation_flags.front())
      value.collation = plan::Collation::kC;
    return value;
  }
  TRY(clause.state.count_expanded_nodes(entry.field_names.size()));
  clause.state.count_steps(entry.field_names.size());
  std::vector<OutputColumn> fields;
  for (const std::string& name : entry.field_names) {
    Expression value = bind_parameter(fields.size());
    fields.push_back({.name = name, .value = std::move(value)});
  }
  Expression record = make_record_constructor(clause.state, std::move(fields), entry.row_type);
  if (entry.row_type == TypeId::kRecord) return record;
  const Type type = record.type;
  return plan::make_expression(plan::Construct::kCase, type,
                               bind_parameter(entry.field_names.size()),
                               plan::make_expression(plan::Constant{}, type), std::move(record));
}

Result<Expression> bind_field(const Clause& clause, const NamedParameter& record,
                              const std::string& name) {
  if (record.kind == NamedParameter::Kind::kValue) {
    return select_field(clause.state, TRY(bind_entry(clause, record)), name);
  }
  const auto field = std::ranges::find(record.field_names, name);
  if (field == record.field_names.end()) {
    return make_error(ErrorCode::kUndefinedColumn, R"(record "{}" has no field "{}")", record.name,
                      name);
  }
  const auto index = static_cast<int>(field - record.field_names.begin());
  Expression value = TRY(bind_entry(clause, {.number = record.number + index}));
  value.collation = record.row_type == TypeId::kRecord && record.c_collation_flags.at(index)
                        ? plan::Collation::kC
                        : get_field_collation(*clause.state.context.catalog, record.row_type, name);
  return value;
}

// The omitted upper bound of a slice is the maximum.
Result<Value> add_saturating(const Call& call) {
  return Value::from_integer(
      std::min<std::int64_t>(call.arguments[0].get_integer() + call.arguments[1].get_integer(),
                             std::numeric_limits<std::int32_t>::max()));
}

}  // namespace

Result<std::optional<Expression>> bind_variable(const Clause& clause,
                                                const ast::ColumnReference& reference) {
  const StatementFrame& frame = *clause.state.context.statement;
  // Stored SQL and the statements of referential actions are not part of the caller's text.
  if (frame.named_parameters == nullptr || frame.is_enforcing_foreign_keys ||
      !clause.allows_subqueries_and_parameters || clause.state.current_view != nullptr ||
      !reference.schema.empty()) {
    return std::nullopt;
  }
  const NamedParameters& names = *frame.named_parameters;
  const NamedParameter* const entry = find_entry(names, reference);
  if (entry == nullptr) return std::nullopt;
  const bool is_field = entry->qualifier != reference.table;
  if (names_column(clause.scope, reference)) {
    const bool lacks_field = is_field && entry->kind != NamedParameter::Kind::kValue &&
                             std::ranges::count(entry->field_names, reference.column) == 0;
    if (names.conflict_policy == NameConflictPolicy::kUseColumn) return std::nullopt;
    if (!lacks_field && names.conflict_policy == NameConflictPolicy::kError) {
      return make_error(ErrorCode::kAmbiguousColumn,
                        R"(reference "{}" is ambiguous: it names both a variable and a column)",
                        reference.column);
    }
  }
  if (entry->kind == NamedParameter::Kind::kCursor)
    return make_unsupported_error("a cursor as a value");
  if (entry->kind == NamedParameter::Kind::kUnassignedRecord) {
    if (!is_field) return plan::make_expression(plan::Constant{}, Type{TypeId::kRecord});
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      R"(record "{}" is not assigned yet)", entry->name);
  }
  return is_field && !reference.column.empty() ? bind_field(clause, *entry, reference.column)
                                               : bind_entry(clause, *entry);
}

plan::Collation get_variable_collation(const StatementState& state) {
  const StatementFrame& frame = *state.context.statement;
  return frame.named_parameters != nullptr && !frame.is_enforcing_foreign_keys &&
                 frame.named_parameters->has_c_collation
             ? plan::Collation::kC
             : plan::Collation::kDefault;
}

bool is_trigger_argument_array(const StatementState& state, const Expression& expression) {
  const NamedParameters* const names = state.context.statement->named_parameters;
  const auto* parameter = expression.get_if<plan::ParameterReference>();
  return names != nullptr && parameter != nullptr &&
         std::cmp_equal(parameter->index + 1, names->trigger_arguments_number);
}

std::optional<std::uint32_t> find_variable_parameter(const StatementState& state,
                                                     const Expression& expression) {
  if (const auto* parameter = expression.get_if<plan::ParameterReference>())
    return parameter->index;
  const NamedParameters* const names = state.context.statement->named_parameters;
  if (names == nullptr || !expression.is(plan::Construct::kCase)) return std::nullopt;
  const auto* null_flag = expression.operands.front().get_if<plan::ParameterReference>();
  const auto has_null_flag = [&](const NamedParameter& entry) {
    return entry.kind == NamedParameter::Kind::kRecord && entry.row_type != TypeId::kRecord &&
           entry.number + entry.field_names.size() == null_flag->index + 1;
  };
  if (null_flag == nullptr || std::ranges::none_of(names->entries, has_null_flag))
    return std::nullopt;
  return null_flag->index;
}

Result<Expression> shift_trigger_subscript(StatementState& state, Expression subscript,
                                           int offset) {
  std::vector<Expression> arguments;
  arguments.push_back(std::move(subscript));
  arguments.push_back(
      plan::make_expression(plan::Constant{Value::from_integer(offset)}, {TypeId::kInt4}));
  return make_call(
      state, "shift_subscript",
      {{.argument_types = {TypeId::kInt4, TypeId::kInt4}, .result_type = {TypeId::kInt4}},
       add_saturating},
      std::move(arguments));
}

}  // namespace quorate::binder
