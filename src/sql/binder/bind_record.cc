#include "sql/binder/bind_record.h"

#include <algorithm>

#include "sql/binder/bind_variable.h"
#include "sql/binder/binder.h"
#include "sql/binder/coercion.h"
#include "types/record.h"

namespace quorate::binder {
namespace {

using plan::make_expression;

// The arguments are the names, then the fields.
Result<Value> construct_record(const Call& call) {
  return make_record(call.signature.result_type.id,
                     std::span(call.signature.argument_types).subspan(1), call.arguments.subspan(1),
                     call.arguments[0]);
}

// The arguments are the record and the index of the field.
Result<Value> get_field(const Call& call) {
  const RecordView record(call.arguments[0]);
  const auto index = static_cast<std::size_t>(call.arguments[1].get_integer());
  if (index >= record.get_fields().size() ||
      record.get_field_type(index) != call.signature.result_type.id) {
    return make_changed_record_error();
  }
  return record.get_fields()[index];
}

// Returns the first field_count fields of the argument of call, as a record of its result type.
Result<Value> convert_leading_fields(const Call& call, std::size_t field_count) {
  const RecordView record(call.arguments[0]);
  if (field_count > record.get_fields().size()) return make_changed_record_error();
  std::vector<TypeId> field_types(field_count);
  for (std::size_t index = 0; index < field_types.size(); ++index) {
    field_types[index] = record.get_field_type(index);
  }
  return make_record(call.signature.result_type.id, field_types,
                     record.get_fields().first(field_count), record.get_names());
}

// A partition has the columns of its partitioned table, in the same order.
Result<Value> convert_partition_row(const Call& call) {
  return convert_leading_fields(call, RecordView(call.arguments[0]).get_fields().size());
}

// Omits the columns that were added to a partition after its detachment.
Result<Value> convert_extended_row(const Call& call) {
  return convert_leading_fields(
      call, TRY(call.context.object_names->list_fields(call.signature.result_type.id)).size());
}

template <bool kIsNull>
Result<Value> test_all_fields(const Call& call) {
  if (call.arguments[0].is_null()) return Value::from_bool(kIsNull);
  return Value::from_bool(std::ranges::count(RecordView(call.arguments[0]).get_fields(), !kIsNull,
                                             &Value::is_null) == 0);
}

// Unlike make_call, neither converts the arguments nor evaluates the call.
Expression make_record_call(std::string name, Function function,
                            std::vector<Expression> arguments) {
  function.argument_types = get_type_ids(arguments);
  std::ranges::replace(function.argument_types, TypeId::kUnknown, TypeId::kText);
  const Type type = function.result_type;
  return {.node = plan::FunctionCall{std::make_shared<const Function>(std::move(function)),
                                     std::move(name)},
          .type = type,
          .operands = std::move(arguments)};
}

// A stored definition can convert the row of a partition that has since been detached, or that a
// dump has not attached yet. A detached one can have further columns.
bool is_unattached_partition(const StatementContext& context, TypeId source, TypeId target) {
  if (!is_composite_type(source) || !is_composite_type(target) || source == target ||
      !(context.is_binding_stored_sql || context.is_restoring() || context.is_loading_dump())) {
    return false;
  }
  const auto* table = std::get_if<TableSchema>(context.catalog->find_type_object(source));
  const auto* parent = std::get_if<TableSchema>(context.catalog->find_type_object(target));
  const auto is_same_column = [](const ColumnSchema& left, const ColumnSchema& right) {
    return left.name == right.name && left.type == right.type;
  };
  return table != nullptr && parent != nullptr && parent->partitioning &&
         std::ranges::mismatch(table->columns, parent->columns, is_same_column).in2 ==
             parent->columns.end();
}

bool is_constructor(const Expression& expression) {
  const auto* call = expression.get_if<plan::FunctionCall>();
  return call != nullptr && call->function->implementation == construct_record;
}

std::optional<std::vector<RecordField>> find_fields(const StatementState& state, Type type) {
  if (type.id == TypeId::kRecord && type.typmod != kNoTypmod)
    return state.record_shapes[type.typmod];
  if (!is_composite_type(type.id)) return std::nullopt;
  Result<std::vector<RecordField>> fields =
      state.context.evaluation.object_names->list_fields(type.id);
  return fields ? std::optional(std::move(*fields)) : std::nullopt;
}

Result<std::vector<RecordField>> resolve_fields(const StatementState& state, Type type) {
  if (auto fields = find_fields(state, type)) return std::move(*fields);
  if (is_record_type(type.id))
    return make_unsupported_error("access to a record whose fields are unknown");
  return make_error(ErrorCode::kWrongObjectType, "type {} is not composite", format_type(type));
}

std::int32_t register_shape(StatementState& state, std::vector<RecordField> fields) {
  std::vector<std::vector<RecordField>>& shapes = state.record_shapes;
  state.count_steps(shapes.size());
  const auto index = std::ranges::find(shapes, fields) - shapes.begin();
  if (index == std::ssize(shapes)) shapes.push_back(std::move(fields));
  return static_cast<std::int32_t>(index);
}

void trace_field(const StatementState& state, TypeId record_type, std::size_t index) {
  const CatalogObject* const object =
      state.trace == nullptr ? nullptr : state.context.catalog->find_type_object(record_type);
  if (object == nullptr || std::holds_alternative<TypeSchema>(*object)) return;
  const ColumnSchema& column = get_object_columns(*object)[index];
  state.trace->used_fields.push_back({get_object_id(*object), column.id, column.type});
}

// Returns the composite type of the rows of table and its fields, or else record and none.
std::pair<TypeId, std::span<const ColumnSchema>> get_row_type(const StatementState& state,
                                                              const ScopeTable& table) {
  if (table.relation_id != 0)
    return {make_user_type(UserTypeKind::kComposite, table.relation_id), table.row_type};
  const CatalogObject* const object = state.context.catalog->find_type_object(table.result_type);
  if (object == nullptr) return {TypeId::kRecord, table.row_type};
  const std::span<const ColumnSchema> fields = get_object_columns(*object);
  const bool has_aliases = !std::ranges::equal(table.columns, fields.first(table.columns.size()),
                                               {}, &ScopeColumn::name, &ColumnSchema::name);
  if (!state.uses_first_syntax_version(has_aliases)) return {table.result_type, fields};
  return {TypeId::kRecord, has_aliases ? std::span<const ColumnSchema>() : fields};
}

Result<Expression> make_field_selection(StatementState& state, Expression record, std::size_t index,
                                        Type type) {
  if (is_constructor(record)) {
    Expression field = std::move(record.operands[index + 1]);
    TRY(resolve_unknown_type(state, field));
    return field;
  }
  std::vector<Expression> arguments;
  arguments.push_back(std::move(record));
  arguments.push_back(make_expression(
      plan::Constant{Value::from_integer(static_cast<std::int64_t>(index))}, {TypeId::kInt4}));
  return make_record_call("field", {{.result_type = type}, get_field}, std::move(arguments));
}

// Returns the test for whether an outer join found no row of table.
Result<Expression> make_missing_row_test(const ScopeTable& table) {
  for (std::size_t index = 0; table.schema != nullptr && index < table.columns.size(); ++index) {
    if (!table.schema->columns[index].is_not_null) continue;
    return make_expression(plan::Construct::kIsNull, plan::kBooleanType,
                           table.columns[index].make_reference());
  }
  return make_unsupported_error(
      "on the nullable side of an outer join, a whole-row reference without a NOT NULL column");
}

}  // namespace

Expression make_record_constructor(StatementState& state, std::vector<OutputColumn> columns,
                                   TypeId type) {
  std::vector<RecordField> fields;
  std::vector<Value> names;
  std::vector<Expression> arguments(1);
  for (OutputColumn& column : columns) {
    const Type field_type = column.value.type;
    names.push_back(Value::from_string(column.name));
    fields.push_back({std::move(column.name),
                      field_type.id == TypeId::kUnknown ? Type{TypeId::kText} : field_type});
    arguments.push_back(std::move(column.value));
  }
  arguments[0] =
      make_expression(plan::Constant{Value::from_array(std::move(names))}, {TypeId::kTextArray});
  const Type result_type{
      type, type == TypeId::kRecord ? register_shape(state, std::move(fields)) : kNoTypmod};
  return make_record_call("row",
                          {{.result_type = result_type}, construct_record, /*is_strict=*/false},
                          std::move(arguments));
}

Expression make_anonymous_record(StatementState& state, std::vector<Expression> values) {
  std::vector<OutputColumn> columns;
  columns.reserve(values.size());
  for (Expression& value : values) {
    columns.push_back({fmt::format("f{}", columns.size() + 1), std::move(value)});
  }
  return make_record_constructor(state, std::move(columns));
}

Type make_record_type(StatementState& state, std::vector<RecordField> fields) {
  return {TypeId::kRecord, register_shape(state, std::move(fields))};
}

std::optional<TypeId> find_parent_row_type(const StatementState& state, TypeId type) {
  if (!is_composite_type(type)) return std::nullopt;
  const auto* table = std::get_if<TableSchema>(state.context.catalog->find_type_object(type));
  if (table == nullptr || table->partitioned_table_id == 0) return std::nullopt;
  return make_user_type(UserTypeKind::kComposite, table->partitioned_table_id);
}

bool can_convert_fields(const StatementState& state, const Expression& expression, TypeId target) {
  for (std::optional<TypeId> type = find_parent_row_type(state, expression.type.id); type;
       type = find_parent_row_type(state, *type)) {
    if (type == target) return true;
  }
  if (is_unattached_partition(state.context, expression.type.id, target)) return true;
  return expression.type.id == TypeId::kRecord && is_composite_type(target) &&
         is_constructor(expression);
}

bool has_added_fields(const StatementState& state, TypeId source, TypeId target) {
  const auto count_columns = [&](TypeId type) {
    return get_object_columns(*state.context.catalog->find_type_object(type)).size();
  };
  return is_unattached_partition(state.context, source, target) &&
         count_columns(source) > count_columns(target);
}

Result<Expression> convert_fields(StatementState& state, Expression record, TypeId target,
                                  CastContext cast_context) {
  if (record.type.id != TypeId::kRecord) {
    const FunctionPointer conversion = has_added_fields(state, record.type.id, target)
                                           ? convert_extended_row
                                           : convert_partition_row;
    std::vector<Expression> arguments;
    arguments.push_back(std::move(record));
    return make_record_call("", {{.result_type = {target}}, conversion}, std::move(arguments));
  }
  std::vector<RecordField> fields = TRY(resolve_fields(state, {target}));
  const std::span<Expression> values = std::span(record.operands).subspan(1);
  if (values.size() != fields.size()) {
    return make_error(ErrorCode::kCannotCoerce,
                      "cannot cast a record of {} fields to a type with {}", values.size(),
                      fields.size());
  }
  // Fields with the names of their targets cannot come to fill other columns.
  const bool has_target_names =
      std::ranges::equal(record.operands[0].get_if<plan::Constant>()->value.get_array(), fields, {},
                         &Value::get_string, &RecordField::name);
  std::vector<OutputColumn> columns;
  columns.reserve(fields.size());
  for (auto& [name, type] : fields) {
    if (!has_target_names) trace_field(state, target, columns.size());
    columns.push_back(
        {std::move(name),
         TRY(coerce_expression(state, std::move(values[columns.size()]), type, cast_context))});
    columns.back().value.type = type;
  }
  return make_record_constructor(state, std::move(columns), target);
}

Result<std::vector<Expression>> bind_row_elements(const Clause& clause,
                                                  std::span<const ast::Expression> elements) {
  std::vector<Expression> row;
  for (const ast::Expression& element : elements) {
    const auto* reference = std::get_if<ast::ColumnReference>(&element.node);
    if (const std::optional<Expression> record = TRY(bind_expanded_record(clause, element))) {
      for (OutputColumn& field : TRY(expand_fields(clause.state, *record))) {
        row.push_back(std::move(field.value));
      }
    } else if (reference == nullptr || !reference->column.empty()) {
      row.push_back(TRY(bind_expression(clause, element)));
    } else if (!clause.allows_subqueries_and_parameters) {
      return make_unsupported_error(fmt::format("a whole-row reference in {}", clause.name));
    } else {
      for (const ScopeColumn& column : TRY(expand_star(clause.scope, *reference))) {
        clause.state.record_column_use(column.slot);
        row.push_back(TRY(clause.state.copy_expression(column.make_reference())));
      }
    }
  }
  return row;
}

Result<Expression> bind_row_constructor(const Clause& clause,
                                        std::span<const ast::Expression> elements) {
  std::vector<Expression> values = TRY(bind_row_elements(clause, elements));
  if (values.size() > kMaxResultColumnCount) {
    return make_error(ErrorCode::kTooManyColumns, "a row can have at most {} fields",
                      kMaxResultColumnCount);
  }
  return make_anonymous_record(clause.state, std::move(values));
}

Result<Expression> bind_whole_row(const Clause& clause, const ScopeTable& table) {
  StatementState& state = clause.state;
  // In PostgreSQL it would follow later changes to the table's columns, which stored SQL does not.
  if (state.trace != nullptr && !state.is_trigger_condition &&
      (table.schema != nullptr || !clause.allows_subqueries_and_parameters)) {
    return make_unsupported_error("a whole row of a table in a view or constraint");
  }
  const auto [row_type, row_fields] = get_row_type(state, table);
  std::vector<OutputColumn> fields;
  for (const std::vector<ScopeColumn>* columns : {&table.columns, &table.later_columns}) {
    for (const ScopeColumn& column : *columns) {
      const std::string& name = row_fields.empty() ? column.name : row_fields[fields.size()].name;
      // As in PostgreSQL, the row of a function follows the changes of its type.
      if (state.trace != nullptr && (row_fields.empty() || table.result_type == TypeId::kRecord)) {
        state.record_column_use(column.slot);
        state.trace->json_keys.push_back(name);
      }
      fields.push_back({name, TRY(state.copy_expression(column.make_reference()))});
    }
  }
  Expression row = make_record_constructor(state, std::move(fields), row_type);
  if (!table.is_nullable) return row;
  const Type type = row.type;
  return make_expression(plan::Construct::kCase, type, TRY(make_missing_row_test(table)),
                         make_expression(plan::Constant{}, type), std::move(row));
}

std::string_view resolve_field_alias(const StatementState& state, const ScopeTable& table,
                                     std::string_view name) {
  const std::span<const ColumnSchema> fields = get_row_type(state, table).second;
  const std::size_t index =
      std::ranges::find(table.columns, name, &ScopeColumn::name) - table.columns.begin();
  // The row of a function does not count as a use of its columns.
  if (table.result_type != TypeId::kRecord && index < table.columns.size())
    state.record_column_use(table.columns[index].slot);
  if (fields.empty() || index == table.columns.size() || fields[index].name == name ||
      state.uses_first_syntax_version()) {
    return name;
  }
  return fields[index].name;
}

Result<Expression> select_field(StatementState& state, Expression record, std::string_view name) {
  const std::vector<RecordField> fields = TRY(resolve_fields(state, record.type));
  const auto match_count = std::ranges::count(fields, name, &RecordField::name);
  if (match_count != 1) {
    return make_error(match_count == 0 ? ErrorCode::kUndefinedColumn : ErrorCode::kAmbiguousColumn,
                      R"(record has {} fields called "{}")", match_count, name);
  }
  const auto field = std::ranges::find(fields, name, &RecordField::name);
  trace_field(state, record.type.id, field - fields.begin());
  return make_field_selection(state, std::move(record), field - fields.begin(), field->type);
}

bool is_field_wildcard(const ast::Expression& expression) {
  const auto* selection = std::get_if<ast::FieldSelection>(&expression.node);
  return selection != nullptr && selection->name.empty();
}

bool is_wildcard(const ast::Expression& expression) {
  const auto* reference = std::get_if<ast::ColumnReference>(&expression.node);
  return is_field_wildcard(expression) || (reference != nullptr && reference->column.empty());
}

Result<std::optional<Expression>> bind_expanded_record(const Clause& clause,
                                                       const ast::Expression& expression) {
  if (is_field_wildcard(expression)) return bind_expression(clause, expression.operands[0]);
  const auto* reference = std::get_if<ast::ColumnReference>(&expression.node);
  if (reference == nullptr || !reference->column.empty()) return std::nullopt;
  return bind_variable(clause, *reference);
}

Result<std::vector<OutputColumn>> expand_fields(StatementState& state, const Expression& record) {
  std::vector<OutputColumn> columns;
  for (auto& [name, type] : TRY(resolve_fields(state, record.type))) {
    const std::size_t index = columns.size();
    trace_field(state, record.type.id, index);
    Expression field =
        is_constructor(record)
            ? record.operands[index + 1]
            : TRY(make_field_selection(state, TRY(state.copy_expression(record)), index, type));
    columns.push_back({std::move(name), std::move(field)});
  }
  return columns;
}

Expression make_record_null_test(Expression record, bool is_negated) {
  std::vector<Expression> arguments;
  arguments.push_back(std::move(record));
  return make_record_call(is_negated ? "row_is_not_null" : "row_is_null",
                          {{.result_type = plan::kBooleanType},
                           is_negated ? test_all_fields<false> : test_all_fields<true>,
                           /*is_strict=*/false},
                          std::move(arguments));
}

Result<void> check_record_comparison(const StatementState& state, Type left, Type right) {
  // Shapes can nest exponentially, so each pair is visited once.
  std::vector<std::pair<Type, Type>> pairs;
  const auto add_pair = [&](Type first, Type second) {
    const std::pair<Type, Type> pair{{get_scalar_type(first.id), first.typmod},
                                     {get_scalar_type(second.id), second.typmod}};
    if (is_record_type(pair.first.id) && std::ranges::count(pairs, pair) == 0)
      pairs.push_back(pair);
  };
  add_pair(left, right);
  // NOLINTNEXTLINE(modernize-loop-convert): the loop appends to pairs.
  for (std::size_t pair_index = 0; pair_index < pairs.size(); ++pair_index) {
    const auto left_fields = find_fields(state, pairs[pair_index].first);
    const auto right_fields = find_fields(state, pairs[pair_index].second);
    if (!left_fields || !right_fields) continue;
    if (left_fields->size() != right_fields->size()) {
      return make_error(ErrorCode::kDatatypeMismatch, "cannot compare records of {} and {} fields",
                        left_fields->size(), right_fields->size());
    }
    for (std::size_t index = 0; index < left_fields->size(); ++index) {
      const Type left_type = (*left_fields)[index].type;
      const Type right_type = (*right_fields)[index].type;
      if (left_type.id != right_type.id) {
        return make_error(ErrorCode::kDatatypeMismatch,
                          "cannot compare records whose field {} has the types {} and {}",
                          index + 1, format_type(left_type), format_type(right_type));
      }
      TRY(check_comparable(left_type.id));
      add_pair(left_type, right_type);
    }
  }
  return {};
}

}  // namespace quorate::binder
