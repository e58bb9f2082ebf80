#include "sql/plpgsql/variables.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "sql/catalog/row_conversion.h"
#include "types/record.h"
#include "types/size_limits.h"
#include "types/storage_encoding.h"
#include "types/wire_format.h"

namespace quorate::plpgsql {
namespace {

constexpr std::size_t kInlineFieldCount = 16;

Result<void> check_assignable(const Program& program, const Target& target) {
  if (!target.is_constant) return {};
  return make_error(ErrorCode{pack_sqlstate("22005")}, R"(variable "{}" is declared CONSTANT)",
                    program.variables[target.variable].name);
}

Failure make_element_error() {
  return make_error(ErrorCode::kFeatureNotSupported,
                    "only an array element with a positive subscript can be assigned");
}

// Assigns the value that older stored rows have in column to field, which must be NULL.
Result<void> assign_initial_value(const ColumnSchema& column, RoutineMemory& memory, Value& field) {
  if (!column.initial_value || may_contain_rows(column.type.id)) return {};
  std::string_view encoding = *column.initial_value;
  Value value = TRY(read_stored(column.type, encoding));
  TRY(memory.add_value(value));
  field = std::move(value);
  return {};
}

}  // namespace

Result<Value> make_row_value(TypeId type, std::span<const ResultColumn> columns,
                             std::span<const Value> row) {
  std::vector<TypeId> types;
  std::vector<Value> names;
  for (const ResultColumn& column : columns) {
    types.push_back(column.type.id);
    if (type == TypeId::kRecord) names.push_back(Value::from_string(column.name));
  }
  if (type != TypeId::kRecord) return make_record(type, types, row);
  return make_record(type, types, row, Value::from_array(std::move(names)));
}

Variables::~Variables() {
  for (Variable& variable : variables_) {
    release_values(variable);
  }
}

std::shared_ptr<TypeCache> Variables::get_type_cache() {
  SearchPath search_path = context_.get_session_search_path();
  if (!shared_cache_ || shared_cache_->catalog != context_.get_catalog() ||
      shared_cache_->search_path != search_path) {
    shared_cache_ = std::make_shared<TypeCache>(
        TypeCache{.catalog = context_.get_catalog(), .search_path = std::move(search_path)});
  }
  return shared_cache_;
}

Result<Columns> Variables::get_columns(Type type) {
  const std::shared_ptr<TypeCache> cache = get_type_cache();
  for (const auto& [cached_type, columns] : cache->columns_by_type) {
    if (cached_type == type) return columns;
  }
  auto columns = std::make_shared<std::vector<ResultColumn>>();
  if (is_composite_type(type.id) && !type.is_domain()) {
    for (RecordField& field : TRY(context_.evaluation.object_names->list_fields(type.id))) {
      columns->push_back({std::move(field.name), field.type});
    }
  } else {
    columns->push_back({.type = type});
  }
  return cache->columns_by_type.emplace_back(type, std::move(columns)).second;
}

Result<Columns> Variables::get_record_columns(const Value& record) {
  const RecordView view(record);
  const std::size_t field_count = view.get_fields().size();
  if (view.get_type() != TypeId::kRecord) {
    Columns columns = TRY(get_columns({view.get_type()}));
    bool is_current = columns->size() == field_count;
    for (std::size_t index = 0; is_current && index < field_count; ++index) {
      is_current = (*columns)[index].type.id == view.get_field_type(index);
    }
    if (!is_current) return make_changed_record_error();
    return columns;
  }
  auto columns = std::make_shared<std::vector<ResultColumn>>();
  const Value& names = view.get_names();
  for (std::size_t index = 0; index < field_count; ++index) {
    columns->push_back({names.is_null() ? fmt::format("f{}", index + 1)
                                        : std::string(names.get_array()[index].get_string()),
                        {view.get_field_type(index)}});
  }
  return columns;
}

Result<void> Variables::declare_variable(VariableIndex index, Type type, bool has_c_collation) {
  using enum Variable::Kind;
  const bool is_row = is_composite_type(type.id) && !type.is_domain();
  if (type.id == TypeId::kRecord) {
    TRY(reset_variable(index, kRecord, nullptr));
  } else {
    Columns columns = has_c_collation && !is_row
                          ? std::make_shared<const std::vector<ResultColumn>>(
                                1, ResultColumn{.type = type, .has_c_collation = true})
                          : TRY(get_columns(type));
    TRY(reset_variable(index, is_row ? kRow : kScalar, std::move(columns)));
  }
  set_row_type(index, is_row ? type.id : TypeId::kRecord);
  return {};
}

void Variables::set_row_type(VariableIndex index, TypeId type) {
  variables_[index].row_type = type;
  variables_[index].catalog = type == TypeId::kRecord ? nullptr : context_.get_catalog();
}

// Each value stays with its column. If the type of the column has changed, a value keeps the old
// one until the whole row is assigned.
void Variables::update_fields(Variable& variable) {
  const std::shared_ptr<const Catalog> old_catalog =
      std::exchange(variable.catalog, context_.get_catalog());
  const CatalogObject* const old_object = old_catalog->find_type_object(variable.row_type);
  const CatalogObject* const object = variable.catalog->find_type_object(variable.row_type);
  if (object == old_object || object == nullptr || old_object == nullptr) return;
  const std::span<const ColumnSchema> old_columns = get_object_columns(*old_object);
  if (old_columns.size() != variable.values.size()) return;
  auto& fields = variable.dropped_fields;
  const auto* old_table = std::get_if<TableSchema>(old_object);
  // A variable that is NULL, or whose query has returned no row, gets no default.
  const bool has_table_row =
      old_table != nullptr &&
      (!fields.empty() || !std::ranges::all_of(variable.values, &Value::is_null));
  for (std::size_t index = 0; index < old_columns.size(); ++index) {
    if (variable.values[index].is_null()) continue;
    fields.emplace_back(old_columns[index].id, TypedValue{std::move(variable.values[index]),
                                                          (*variable.columns)[index].type});
  }
  auto columns = std::make_shared<std::vector<ResultColumn>>();
  variable.values.clear();
  for (const ColumnSchema& column : get_object_columns(*object)) {
    const auto field =
        std::ranges::find(fields, column.id, [](const auto& entry) { return entry.first; });
    const bool has_value = field != fields.end();
    columns->push_back({column.name, has_value ? field->second.type : column.type});
    variable.values.push_back(has_value ? std::move(field->second.value) : Value());
    if (has_value) {
      fields.erase(field);
    } else if (has_table_row && column.id >= old_table->next_column_id &&
               !assign_initial_value(column, *memory_, variable.values.back())) {
      variable.has_unknown_field = true;
    }
  }
  variable.columns = std::move(columns);
  variable.converted_catalog.reset();
  // The id of an undone column is used again.
  const auto* table = std::get_if<TableSchema>(object);
  for (auto field = fields.begin(); table != nullptr && field != fields.end();) {
    const bool is_undone = field->first >= table->next_column_id;
    if (is_undone) memory_->release_value(field->second.value);
    field = is_undone ? fields.erase(field) : std::next(field);
  }
}

Result<std::span<const Value>> Variables::get_current_values(VariableIndex index) {
  get_variable(index);
  Variable& variable = variables_[index];
  if (variable.has_unknown_field) [[unlikely]]
    return make_changed_record_error();
  if (!variable.nested_catalog || variable.nested_catalog == context_.get_catalog()) [[likely]]
    return std::span<const Value>(variable.values);
  if (variable.converted_catalog != context_.get_catalog()) {
    std::vector<Value> values;
    for (const Value& value : variable.values) {
      values.push_back(
          TRY(convert_outdated_rows((*variable.columns)[values.size()].type.id, value,
                                    *variable.nested_catalog, *context_.get_catalog())));
    }
    variable.converted_values = std::move(values);
    variable.converted_catalog = context_.get_catalog();
  }
  return std::span<const Value>(variable.converted_values);
}

// Makes the other fields of the variable follow the current catalog, as the new value does.
Result<void> Variables::prepare_field_assignment(VariableIndex index, std::size_t field_index) {
  Variable& variable = variables_[index];
  const std::shared_ptr<const Catalog>& catalog = context_.get_catalog();
  if (variable.nested_catalog && variable.nested_catalog != catalog) {
    std::vector<Value> values(variable.values.size());
    for (std::size_t other = 0; other < values.size(); ++other) {
      values[other] = other == field_index
                          ? variable.values[other]
                          : TRY(convert_outdated_rows((*variable.columns)[other].type.id,
                                                      variable.values[other],
                                                      *variable.nested_catalog, *catalog));
    }
    for (std::size_t other = 0; other < values.size(); ++other) {
      TRY(replace_value(variable.values[other], std::move(values[other])));
    }
  }
  variable.nested_catalog = catalog;
  variable.nested_assignment_number = ++nested_assignment_count_;
  variable.converted_catalog.reset();
  variable.converted_values.clear();
  return {};
}

Result<void> Variables::discard_undone_columns(std::uint64_t nested_assignment_count) {
  // Removes the default of an undone column before another column gets its id.
  for (VariableIndex index = 0; index < variables_.size(); ++index) {
    get_variable(index);
  }
  if (nested_assignment_count == nested_assignment_count_) return {};
  for (VariableIndex index = 0; index < variables_.size(); ++index) {
    if (!variables_[index].nested_catalog ||
        variables_[index].nested_assignment_number <= nested_assignment_count) {
      continue;
    }
    const Result<void> result = prepare_field_assignment(index, get_variable(index).values.size());
    // The variable is unchanged, and its next use fails in the same way.
    if (!result && result.error()->code != ErrorCode::kDatatypeMismatch) return result;
  }
  return {};
}

Result<void> Variables::replace_value(Value& target, Value value) {
  TRY(memory_->add_value(value));
  memory_->release_value(target);
  target = std::move(value);
  return {};
}

void Variables::release_values(Variable& variable) {
  for (const Value& value : variable.values) {
    memory_->release_value(value);
  }
  for (const auto& [id, field] : variable.dropped_fields) {
    memory_->release_value(field.value);
  }
  variable.dropped_fields.clear();
  variable.has_unknown_field = false;
  variable.nested_catalog.reset();
  variable.converted_catalog.reset();
  variable.converted_values.clear();
}

Result<void> Variables::check_nullable(VariableIndex index) const {
  const Declaration& declaration = program_.variables[index];
  if (!declaration.is_not_null) return {};
  return make_error(ErrorCode::kNullValueNotAllowed,
                    R"(variable "{}" is declared NOT NULL, but its value is NULL)",
                    declaration.name);
}

Result<void> Variables::define_variable(VariableIndex index, const TypedValue& value) {
  TRY(declare_variable(index, value.type));
  return assign_value({.variable = index}, value);
}

Result<TypedValue> Variables::get_value(VariableIndex index) {
  const Variable& variable = get_variable(index);
  const std::span<const Value> values = TRY(get_current_values(index));
  if (variable.kind == Variable::Kind::kScalar)
    return TypedValue{values.front(), variable.columns->front().type};
  if (!variable.columns || variable.is_null_row) return TypedValue{.type = {variable.row_type}};
  return TypedValue{TRY(make_row_value(variable.row_type, *variable.columns, values)),
                    {variable.row_type},
                    variable.row_type == TypeId::kRecord ? variable.columns : nullptr};
}

Result<void> Variables::assign_record(VariableIndex index, const TypedValue& source) {
  const Variable& variable = variables_[index];
  const bool is_row = variable.kind == Variable::Kind::kRow;
  if (source.value.is_null()) {
    TRY(check_nullable(index));
    return declare_variable(index, {is_row ? variable.row_type : TypeId::kRecord});
  }
  if (!is_row && !is_record_type(source.type.id)) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "input of anonymous composite types is not supported");
  }
  const Value record = is_record_type(source.type.id)
                           ? source.value
                           : TRY(convert_value(source, {variable.row_type}));
  const Target target{.variable = index};
  const RecordView view(record);
  TRY(assign_row({&target, 1}, source.columns ? source.columns : TRY(get_record_columns(record)),
                 view.get_fields()));
  if (!is_row) set_row_type(index, view.get_type());
  return {};
}

Result<void> Variables::reset_variable(VariableIndex index, Variable::Kind kind, Columns columns) {
  Variable& variable = variables_[index];
  release_values(variable);
  const std::size_t old_capacity = variable.values.capacity();
  variable.kind = kind;
  variable.is_null_row = kind == Variable::Kind::kRow;
  variable.values.assign(columns ? columns->size() : 0, Value());
  variable.columns = std::move(columns);
  const std::size_t added_bytes = (variable.values.capacity() - old_capacity) * sizeof(Value);
  // Each run declares at least FOUND.
  return slot_memory_.add_bytes(
      added_bytes + (slot_memory_.get_used_bytes() == 0 ? std::span(variables_).size_bytes() : 0));
}

const Target& Variables::select_target(const Target& target) const {
  const Target* selected = &target;
  while (selected->outer_target && !variables_[selected->variable].has_fields()) {
    selected = selected->outer_target.get();
  }
  return *selected;
}

Result<TypedValue> Variables::replace_field(const TypedValue& record, std::string_view name,
                                            std::string_view subfield_name,
                                            const TypedValue& source) {
  const TypeId type = record.type.id;
  if (!is_composite_type(type)) {
    return make_error(ErrorCode::kDatatypeMismatch,
                      R"(cannot assign to field "{}", because type {} is not composite)", name,
                      format_type(record.type));
  }
  const Columns columns =
      TRY(record.value.is_null() ? get_columns({type}) : get_record_columns(record.value));
  const auto column = std::ranges::find(*columns, name, &ResultColumn::name);
  if (column == columns->end()) {
    return make_error(
        ErrorCode::kUndefinedColumn,
        R"(cannot assign to field "{}", because the composite type has no such field)", name);
  }
  std::vector<Value> fields(columns->size());
  if (!record.value.is_null())
    std::ranges::copy(RecordView(record.value).get_fields(), fields.begin());
  Value& field = fields[column - columns->begin()];
  const TypedValue new_field =
      subfield_name.empty() ? source
                            : TRY(replace_field({field, column->type}, subfield_name, "", source));
  field = TRY(convert_value(new_field, column->type));
  return TypedValue{TRY(make_row_value(type, *columns, fields)), {type}};
}

Result<void> Variables::assign_value(const Target& target, const TypedValue& source) {
  const Target& selected = select_target(target);
  TRY(check_assignable(program_, selected));
  const auto& [index, field_name, subfield_name, outer_target, is_constant] = selected;
  const Variable& variable = get_variable(index);
  const bool is_scalar = variable.kind == Variable::Kind::kScalar;
  if (field_name.empty())
    return is_scalar ? store_value(index, 0, source) : assign_record(index, source);
  if (is_scalar && variable.has_fields()) {
    return store_value(
        index, 0, TRY(replace_field(TRY(get_value(index)), field_name, subfield_name, source)));
  }
  const std::string& name = program_.variables[index].name;
  if (!variable.columns) {
    return make_error(ErrorCode::kObjectNotInPrerequisiteState,
                      R"(record "{}" is not assigned yet)", name);
  }
  const auto field = std::ranges::find(*variable.columns, field_name, &ResultColumn::name);
  if (field == variable.columns->end()) {
    return make_error(ErrorCode::kUndefinedColumn, R"(record "{}" has no field "{}")", name,
                      field_name);
  }
  const std::size_t field_index = field - variable.columns->begin();
  if (subfield_name.empty()) return store_value(index, field_index, source);
  return store_value(index, field_index,
                     TRY(replace_field({TRY(get_current_values(index))[field_index], field->type},
                                       subfield_name, "", source)));
}

Result<void> Variables::assign_element(const Target& target, const TypedValue& subscript,
                                       const TypedValue& source) {
  const Target& selected = select_target(target);
  TRY(check_assignable(program_, selected));
  const VariableIndex index = selected.variable;
  const auto [array, type, columns] = TRY(get_value(index));
  if (!selected.field_name.empty() || !is_array_type(type.id)) return make_element_error();
  const Value number = TRY(convert_value(subscript, {TypeId::kInt4}));
  if (number.is_null())
    return make_error(ErrorCode::kNullValueNotAllowed, "the subscript of an assignment is NULL");
  const int lower_bound = program_.is_trigger_argument_array(index) ? 0 : 1;
  if (number.get_integer() < lower_bound) return make_element_error();
  const auto count = static_cast<std::size_t>(number.get_integer() - lower_bound + 1);
  std::vector<Value> elements;
  if (!array.is_null()) elements.assign(array.get_array().begin(), array.get_array().end());
  if (elements.empty() && count > 1) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "an array that starts at subscript {} is not supported",
                      number.get_integer());
  }
  TRY(check_array_size(count));
  TRY(check_value_size(count * sizeof(Value)));
  elements.resize(std::max(elements.size(), count));
  elements[count - 1] = TRY(convert_value(source, {get_scalar_type(type.id), type.typmod}));
  return store_value(index, 0, {Value::from_array(std::move(elements)), type.get_base_type()});
}

Result<void> Variables::assign_row(std::span<const Target> targets, const Columns& columns,
                                   std::span<const Value> row) {
  // As in PostgreSQL, a missing field is NULL, and an additional one is ignored.
  const auto get_field = [&](std::size_t index) {
    if (index >= columns->size()) return TypedValue{.type = {TypeId::kText}};
    if (row.empty()) return TypedValue{.type = (*columns)[index].type.get_base_type()};
    return TypedValue{row[index], (*columns)[index].type};
  };
  const Target& first = select_target(targets.front());
  TRY(check_assignable(program_, first));
  const Variable& variable = variables_[first.variable];
  if (targets.size() > 1 || !variable.has_fields() || !first.field_name.empty()) {
    for (std::size_t index = 0; index < targets.size(); ++index) {
      TRY(assign_value(targets[index], get_field(index)));
    }
    return {};
  }
  if (variable.kind == Variable::Kind::kScalar) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "assigning a row to a variable of a domain is not supported");
  }
  // A failed conversion leaves the variable unchanged. Without a row, no domain is checked.
  const bool is_row = variable.kind == Variable::Kind::kRow;
  const TypeId type = is_row ? variable.row_type : TypeId::kRecord;
  const Columns fields = is_row ? TRY(get_columns({type})) : columns;
  absl::InlinedVector<Value, kInlineFieldCount> values;
  for (const ResultColumn& field : *fields) {
    values.push_back(row.empty() ? Value()
                                 : TRY(convert_value(get_field(values.size()), field.type)));
  }
  TRY(reset_variable(first.variable, variable.kind, fields));
  set_row_type(first.variable, type);
  for (std::size_t index = 0; index < values.size(); ++index) {
    TRY(store_value(first.variable, index, {std::move(values[index]), (*fields)[index].type}));
  }
  return {};
}

Result<void> Variables::store_value(VariableIndex index, std::size_t field_index,
                                    const TypedValue& source) {
  Variable& variable = variables_[index];
  Value value = TRY(convert_value(source, (*variable.columns)[field_index].type));
  if (value.is_null() && variable.kind == Variable::Kind::kScalar) TRY(check_nullable(index));
  if (may_contain_rows((*variable.columns)[field_index].type.id))
    TRY(prepare_field_assignment(index, field_index));
  variable.converted_catalog.reset();
  TRY(replace_value(variable.values[field_index], std::move(value)));
  variable.is_null_row = false;
  return {};
}

Result<Value> Variables::convert_value(const TypedValue& source, Type type) {
  constexpr std::string_view kClause = "an assignment";
  if (source.type == type) return source.value;
  const std::shared_ptr<TypeCache> cache = get_type_cache();
  std::deque<TypeCache::Conversion>& conversions = cache->conversions;
  auto conversion = std::ranges::find_if(conversions, [&](const TypeCache::Conversion& candidate) {
    return candidate.source_type == source.type && candidate.target_type == type;
  });
  if (conversion == conversions.end()) {
    const TableSchema table{.columns = {{.name = "value", .type = source.type}}};
    Result<RowExpression> cast = RowExpression::create(
        {.node = ast::ColumnReference{.column = "value"}}, context_, &table, type, kClause);
    if (!cast && cast.error()->code != ErrorCode::kDatatypeMismatch) return Failure(cast.error());
    conversion =
        conversions.insert(conversions.end(), {.source_type = source.type, .target_type = type});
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
