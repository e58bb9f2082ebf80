#include "sql/binder/column_definitions.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

#include "sql/binder/bind_record.h"
#include "sql/binder/bind_routine.h"
#include "sql/binder/binder.h"
#include "sql/binder/coercion.h"
#include "types/json/json_access.h"
#include "types/wire_format.h"

namespace quorate::binder {
namespace {

// A name is json or jsonb, then _to_ or _populate_, then record or recordset.
struct JsonConversion {
  std::string_view type_name;
  // The first argument is a row, whose type gives the columns.
  bool has_base_row = false;
  bool is_set = false;
};

std::optional<JsonConversion> parse_conversion_name(std::string_view name) {
  for (const std::string_view type_name : {"json", "jsonb"}) {
    for (const bool has_base_row : {false, true}) {
      const std::string prefix =
          fmt::format("{}_{}_record", type_name, has_base_row ? "populate" : "to");
      if (name == prefix || name == prefix + "set")
        return JsonConversion{type_name, has_base_row, name != prefix};
    }
  }
  return std::nullopt;
}

Result<std::vector<RecordField>> bind_definitions(
    StatementState& state, std::span<const ast::FunctionColumn> definitions) {
  if (definitions.empty()) {
    return make_error(ErrorCode::kSyntaxError,
                      "a function that returns record needs a column definition list");
  }
  if (definitions.size() > kMaxResultColumnCount) {
    return make_error(ErrorCode::kTooManyColumns,
                      "a column definition list has {} entries, but the limit is {}",
                      definitions.size(), kMaxResultColumnCount);
  }
  std::vector<RecordField> fields;
  for (const auto& [name, type_name] : definitions) {
    state.count_steps(fields.size());
    TRY(state.check_for_interrupt());
    if (std::ranges::count(fields, name, &RecordField::name) != 0)
      return make_error(ErrorCode::kDuplicateColumn, R"(column "{}" is defined twice)", name);
    fields.push_back({name, TRY(bind_type_name(state, type_name))});
  }
  return fields;
}

Failure make_needless_list_error() {
  return make_error(ErrorCode::kSyntaxError,
                    "only a function that returns record, without OUT parameters, can have a "
                    "column definition list");
}

// Returns the input format of type for json, which is not null.
Result<std::string> format_json_as(JsonView json, TypeId type) {
  if (type == TypeId::kJson || type == TypeId::kJsonb) return std::string(json.get_text());
  if (is_record_type(type) && json.get_kind() != JsonKind::kString)
    return make_unsupported_error("converting a nested JSON value to a composite type");
  if (!is_array_type(type) || json.get_kind() == JsonKind::kString) return json.decode_text();
  if (json.get_kind() != JsonKind::kArray) {
    return make_error(ErrorCode::kInvalidTextRepresentation, "expected a JSON array, but got {}",
                      json.get_kind_name());
  }
  std::vector<std::string> elements;
  for (const JsonView element : json.get_elements()) {
    if (element.get_kind() == JsonKind::kArray)
      return make_unsupported_error("a multidimensional array");
    if (element.get_kind() == JsonKind::kNull) {
      elements.emplace_back("NULL");
      continue;
    }
    const std::string text = TRY(format_json_as(element, get_scalar_type(type)));
    elements.push_back('"' + absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}}) + '"');
  }
  return fmt::format("{{{}}}", fmt::join(elements, ","));
}

// The arguments are an object and a key. The input function of the result type reads the member.
Result<Value> convert_member(const Call& call) {
  const JsonView object(call.arguments[0].get_string());
  TRY(check_json_kind(object, JsonKind::kObject));
  // The last of several equal keys counts.
  std::optional<JsonView> value;
  for (JsonChildReader reader(object); !reader.is_at_end();) {
    const bool is_match = reader.read_child().is_string(call.arguments[1].get_string());
    const JsonView member = reader.read_child();
    if (is_match) value = member;
  }
  if (!value || value->get_kind() == JsonKind::kNull) return Value();
  const Type type = call.signature.result_type;
  return parse_text(type, TRY(format_json_as(*value, type.id)), call.context);
}

Result<Expression> make_member_conversion(StatementState& state, const ScopeColumn& object,
                                          const RecordField& field) {
  using enum TypeId;
  std::vector<Expression> arguments = {
      object.make_reference(),
      plan::make_expression(plan::Constant{Value::from_string(field.name)}, {kText})};
  Expression member = TRY(make_call(
      state, "json_member",
      {{.argument_types = {object.type.id, kText}, .result_type = field.type.get_base_type()},
       convert_member,
       /*is_strict=*/true,
       Volatility::kStable},
      std::move(arguments)));
  return coerce_assignment(state, std::move(member), field.type, field.name);
}

// Returns the composite type of the first argument, or else record.
Result<TypeId> bind_base_type(const Clause& clause, const ast::TableFunction& function) {
  if (function.calls[0].operands.size() == 1) return TypeId::kRecord;
  const Expression base = TRY(bind_expression(clause, function.calls[0].operands[0]));
  const auto* constant = base.get_if<plan::Constant>();
  if (constant == nullptr || !constant->value.is_null())
    return make_unsupported_error("populating a record other than a typed NULL");
  if (!is_composite_type(base.type.id)) return TypeId::kRecord;
  if (!function.columns.empty()) return make_needless_list_error();
  return base.type.id;
}

}  // namespace

Result<void> define_result_columns(StatementState& state,
                                   std::span<const ast::FunctionColumn> definitions,
                                   BoundFrom& function) {
  Expression* call = nullptr;
  if (auto* scan = function.root.get_if<plan::FunctionScan>()) {
    if (scan->calls[0].function.create_generator == nullptr) call = scan->calls[0].arguments.data();
    if (call == nullptr && function.tables[0].columns[0].type.id == TypeId::kRecord)
      return make_unsupported_error("a column definition list for a built-in function");
  } else if (auto* project = function.root.get_if<plan::Project>()) {
    call = &project->assignments[0].value;
  }
  const RoutineSchema* routine = call == nullptr ? nullptr : find_called_routine(state, *call);
  if (routine == nullptr || call->type != Type{TypeId::kRecord}) return make_needless_list_error();
  const auto typed_function =
      std::make_shared<SystemFunction>(*call->get_if<plan::SystemCall>()->function);
  const std::vector<RecordField> fields = TRY(bind_definitions(state, definitions));
  if (typed_function->routine) typed_function->routine->output_fields = fields;
  call->node = plan::SystemCall{typed_function.get(), typed_function};
  function.tables[0].columns[0].type = call->type = make_record_type(state, fields);
  return {};
}

std::optional<ast::TableFunction> find_json_source(const StatementState& state,
                                                   const ast::TableFunction& function) {
  const ast::Expression& expression = function.calls[0];
  const auto* call = std::get_if<ast::FunctionCall>(&expression.node);
  if (call == nullptr || function.calls.size() > 1 || !call->argument_names.empty() ||
      (!call->name.schema.empty() && call->name.schema != kSystemNamespace))
    return std::nullopt;
  const std::optional<JsonConversion> conversion = parse_conversion_name(call->name.name);
  if (!conversion || expression.operands.size() != (conversion->has_base_row ? 2 : 1) ||
      !list_candidate_routines(state, *call).empty() ||
      (function.has_ordinality && !conversion->is_set))
    return std::nullopt;
  const std::string type_name(conversion->type_name);
  ast::Expression source{.operands = {expression.operands.back()}, .position = expression.position};
  if (conversion->is_set) {
    source.node = ast::FunctionCall{.name = {.name = type_name + "_array_elements"}};
  } else {
    source.node = ast::Cast{.type = {.name = type_name}};
  }
  return ast::TableFunction{.calls = {std::move(source)},
                            .has_ordinality = function.has_ordinality};
}

Result<BoundFrom> expand_json_records(const Clause& clause, const ast::TableFunction& function,
                                      BoundFrom objects) {
  StatementState& state = clause.state;
  const ScopeTable& table = objects.tables[0];
  BoundQuery query{.root = std::move(objects.root), .first_slot = objects.first_slot};
  const TypeId base_type = TRY(bind_base_type(clause, function));
  for (const RecordField& field :
       TRY(base_type == TypeId::kRecord
               ? bind_definitions(state, function.columns)
               : state.context.evaluation.object_names->list_fields(base_type))) {
    query.columns.push_back(
        {field.name, TRY(make_member_conversion(state, table.columns[0], field))});
  }
  if (function.has_ordinality)
    query.columns.push_back({table.columns[1].name, table.columns[1].make_reference()});
  BoundFrom result = TRY(make_derived_table(state, std::move(query), table.name));
  if (auto* project = result.root.get_if<plan::Project>()) project->is_table_function = true;
  if (!function.has_ordinality) result.tables[0].result_type = base_type;
  return result;
}

}  // namespace quorate::binder
