#include "sql/plpgsql/variables.h"

#include <algorithm>

#include "types/wire_format.h"

namespace quorate::plpgsql {

void Variables::declare_scalar(VariableIndex index, Type type) {
  reset_variable(index, Variable::Kind::kScalar,
                 std::make_shared<std::vector<ResultColumn>>(1, ResultColumn{.type = type}));
}

void Variables::declare_record(VariableIndex index, Columns columns) {
  const Variable::Kind kind = columns ? Variable::Kind::kRow : Variable::Kind::kRecord;
  reset_variable(index, kind, std::move(columns));
}

void Variables::reset_variable(VariableIndex index, Variable::Kind kind, Columns columns) {
  Variable& variable = variables_[index];
  for (const Value& value : variable.values) {
    total_bytes_ -= value.get_heap_size();
  }
  variable.kind = kind;
  variable.values.assign(columns ? columns->size() : 0, Value());
  variable.columns = std::move(columns);
}

Result<void> Variables::assign_value(const Target& target, const TypedValue& source) {
  const Variable& variable = variables_[target.variable];
  if (variable.kind == Variable::Kind::kScalar) return store_value(target.variable, 0, source);
  const std::string& name = program_.variables[target.variable].name;
  if (target.field_name.empty()) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      R"(assigning one value to record "{}" is not supported)", name);
  }
  if (!variable.columns) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      R"(record "{}" is not assigned yet)", name);
  }
  const auto field = std::ranges::find(*variable.columns, target.field_name, &ResultColumn::name);
  if (field == variable.columns->end()) {
    return make_error(ErrorCode::kUndefinedColumn, R"(record "{}" has no field "{}")", name,
                      target.field_name);
  }
  return store_value(target.variable, field - variable.columns->begin(), source);
}

Result<void> Variables::assign_row(std::span<const Target> targets, const Columns& columns,
                                   std::span<const Value> row) {
  // As in PostgreSQL, a missing field is NULL, and an additional one is ignored.
  const auto get_field = [&](std::size_t index) {
    if (index >= columns->size()) return TypedValue{.type = {TypeId::kText}};
    return TypedValue{row.empty() ? Value() : row[index], (*columns)[index].type};
  };
  const Target& first = targets.front();
  const Variable& variable = variables_[first.variable];
  if (targets.size() > 1 || !variable.has_fields() || !first.field_name.empty()) {
    for (std::size_t index = 0; index < targets.size(); ++index) {
      TRY(assign_value(targets[index], get_field(index)));
    }
    return {};
  }
  if (variable.kind == Variable::Kind::kScalar) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "assigning a row to a variable of a composite type is not supported");
  }
  if (variable.kind == Variable::Kind::kRecord)
    reset_variable(first.variable, variable.kind, columns);
  for (std::size_t index = 0; index < variable.values.size(); ++index) {
    TRY(store_value(first.variable, index, get_field(index)));
  }
  return {};
}

Result<void> Variables::store_value(VariableIndex index, std::size_t field_index,
                                    const TypedValue& source) {
  Variable& variable = variables_[index];
  Value value = TRY(convert_value(source, (*variable.columns)[field_index].type));
  if (const Declaration& declaration = program_.variables[index];
      value.is_null() && declaration.is_not_null && variable.kind == Variable::Kind::kScalar) {
    return make_error(ErrorCode::kNullValueNotAllowed,
                      R"(variable "{}" is declared NOT NULL, but its value is NULL)",
                      declaration.name);
  }
  Value& old_value = variable.values[field_index];
  const std::size_t total_bytes = total_bytes_ - old_value.get_heap_size() + value.get_heap_size();
  if (const std::size_t max_bytes = context_.get_memory_limits(MemoryUse::kQuery).max_bytes;
      total_bytes > max_bytes) {
    return make_error(ErrorCode::kOutOfMemory, "the PL/pgSQL variables exceed {} bytes", max_bytes);
  }
  total_bytes_ = total_bytes;
  old_value = std::move(value);
  return {};
}

Result<Value> Variables::convert_value(const TypedValue& source, Type type) {
  constexpr std::string_view kClause = "an assignment";
  if (source.type == type) return source.value;
  auto conversion = std::ranges::find_if(conversions_, [&](const Conversion& candidate) {
    return candidate.source_type == source.type && candidate.target_type == type;
  });
  if (conversion == conversions_.end()) {
    const TableSchema table{.columns = {{.name = "value", .type = source.type}}};
    Result<RowExpression> cast = RowExpression::create(
        {.node = ast::ColumnReference{.column = "value"}}, context_, &table, type, kClause);
    if (!cast && cast.error()->code != ErrorCode::kDatatypeMismatch) return Failure(cast.error());
    conversion = conversions_.insert(conversion, {.source_type = source.type, .target_type = type});
    if (cast) conversion->expression = std::move(*cast);
  }
  if (const auto& cast = conversion->expression)
    return cast->evaluate(context_, {&source.value, 1});
  ast::Literal literal;
  if (!source.value.is_null()) {
    literal.kind = ast::Literal::Kind::kString;
    TRY(append_text(source.type.id, source.value, context_.evaluation, literal.text));
  }
  return TRY(RowExpression::create({.node = std::move(literal)}, context_, nullptr, type, kClause))
      .evaluate(context_);
}

}  // namespace quorate::plpgsql
