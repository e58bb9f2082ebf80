#include "sql/ddl/stored_expression.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>
#include <vector>

#include "sql/binder/binder.h"
#include "sql/catalog/default_format_scope.h"
#include "sql/catalog/object_names.h"
#include "sql/ddl/expression_rewrites.h"
#include "sql/parser/format.h"
#include "sql/parser/keywords.h"
#include "sql/parser/parser.h"
#include "types/array.h"
#include "types/cast.h"
#include "types/enum_type.h"
#include "types/key_encoding.h"
#include "types/representation.h"
#include "types/wire_format.h"

namespace quorate {
namespace {

constexpr std::string_view kCheckClause = "check constraints";
constexpr std::string_view kIndexClause = "index expressions";
constexpr std::string_view kGenerationClause = "column generation expressions";
constexpr std::string_view kDefaultClause = "DEFAULT expressions";

bool is_redundant_boolean_cast(const ast::Expression& expression) {
  const auto* cast = std::get_if<ast::Cast>(&expression.node);
  if (cast == nullptr || cast->type.is_array ||
      (cast->type.name != "bool" && cast->type.name != "boolean"))
    return false;
  const auto* literal = std::get_if<ast::Literal>(&expression.operands[0].node);
  return literal != nullptr && literal->kind == ast::Literal::Kind::kBoolean;
}

// Gives each string literal the type and value that it has now, so that neither a later change of
// a column's type nor the time zone and clock of another session can reinterpret it.
Result<void> freeze_literals(StatementContext& context, ast::Expression& expression,
                             const BindingTrace& trace, const ast::Cast* cast = nullptr) {
  for (ast::Expression& operand : expression.operands) {
    TRY(freeze_literals(context, operand, trace, std::get_if<ast::Cast>(&expression.node)));
  }
  if (is_redundant_boolean_cast(expression)) {
    expression = ast::Expression(std::move(expression.operands[0]));
    return {};
  }
  auto* literal = std::get_if<ast::Literal>(&expression.node);
  const auto traced = trace.literals.find(expression.position);
  if (literal == nullptr || literal->kind != ast::Literal::Kind::kString ||
      traced == trace.literals.end()) {
    return {};
  }
  if (const auto constructor = TRY(expand_name_array(traced->second))) {
    expression = TRY(parse_expression(*constructor));
    return {};
  }
  if (traced->second.absolute_text) literal->text = *traced->second.absolute_text;
  const Type type = traced->second.type;
  // Clients parse a default, and know only the spellings that PostgreSQL prints.
  if (type.id == TypeId::kBool) {
    const Value value = TRY(parse_text(type, literal->text, context.evaluation));
    *literal = {.kind = ast::Literal::Kind::kBoolean, .integer = value.get_bool() ? 1 : 0};
    return {};
  }
  // Renames, drops and dumps recognize the name of an object only by a cast to its built-in type.
  const bool is_object_name =
      is_oid_type(type.id) || type.id == TypeId::kRegproc || type.id == TypeId::kRegprocedure;
  if (cast != nullptr && (!is_object_name || is_built_in_type_name(cast->type.name))) return {};
  // The fields of an interval type take part in reading it, and the added cast would have none.
  if (type.id == TypeId::kInterval && type.typmod != kNoTypmod) return {};
  // Stored SQL cannot name the row type of a table. The routine that takes the literal gives it.
  if (!check_not_row_type(*context.catalog, type.id)) return {};
  wrap_in_cast(*context.catalog, type.id, expression);
  return {};
}

// Makes the names and literals of expression independent of the session. Only the name of a routine
// keeps the qualifier public, which distinguishes it from a built-in function.
Result<void> freeze_names(StatementContext& context, ast::Expression& expression,
                          BindingTrace& trace) {
  visit_expressions(expression, [&](ast::Expression& node) {
    if (is_legacy_row_literal(*context.catalog, node))
      node = ast::Expression(std::move(node.operands[0]));
    if (auto* call = std::get_if<ast::FunctionCall>(&node.node)) {
      const std::string& schema = trace.namespace_names[call->name.position];
      call->name.schema = trace.routine_positions.contains(call->name.position)
                              ? schema
                              : get_stored_qualifier(schema);
    }
    auto* cast = std::get_if<ast::Cast>(&node.node);
    if (cast != nullptr && !is_built_in_type_name(cast->type.name)) {
      cast->type.schema = get_stored_qualifier(trace.namespace_names[cast->type.position]);
    }
  });
  return freeze_literals(context, expression, trace);
}

// Makes the positions unique. In the text, a subscript has the same position as its array.
void renumber_nodes(ast::Expression& root) {
  int node_count = 0;
  visit_expressions(root, [&](ast::Expression& node) { node.position = ++node_count; });
}

// Returns whether expression is a string literal that trace has in several types, or a row with
// one.
bool has_ambiguous_literal(const ast::Expression& expression, const BindingTrace& trace) {
  if (expression.is(ast::Construct::kRow)) {
    return std::ranges::any_of(expression.operands, [&](const ast::Expression& field) {
      return has_ambiguous_literal(field, trace);
    });
  }
  const auto casts = trace.implicit_casts.find(expression.position);
  return std::holds_alternative<ast::Literal>(expression.node) &&
         casts != trace.implicit_casts.end() &&
         std::ranges::count(casts->second, TypeId::kUnknown, &std::pair<TypeId, TypeId>::first) > 1;
}

// Gives each comparison of BETWEEN and IN its own copy of such a literal, which can be stored with
// only one type. Returns whether expression has changed, so that trace no longer applies.
Result<bool> separate_ambiguous_literals(StatementContext& context, const BindingTrace& trace,
                                         ast::Expression& expression) {
  const auto tests_ambiguous_literal = [&](const ast::Expression& construct) {
    return has_ambiguous_literal(construct.operands.front(), trace);
  };
  if (!TRY(expand_comparisons(context, nullptr, tests_ambiguous_literal, expression))) return false;
  renumber_nodes(expression);
  return true;
}

// Fails unless expression is valid in clause; see RowExpression::create.
Result<std::string> format_stored_expression(ast::Expression expression, StatementContext& context,
                                             const TableSchema* table, Type type,
                                             std::string_view clause) {
  const std::map<int, TypeId> row_types = remove_dumped_row_casts(context, expression);
  BindingTrace trace;
  TRY(bind_row_expression(expression, context, table, type, clause, &trace));
  // Without its cast, a literal can select another overload.
  for (const auto& [position, row_type] : row_types) {
    const auto literal = trace.literals.find(position);
    if (literal == trace.literals.end() || literal->second.type.id != row_type)
      TRY(check_not_row_type(*context.catalog, row_type));
  }
  if (TRY(separate_ambiguous_literals(context, trace, expression))) {
    trace = {};
    TRY(bind_row_expression(expression, context, table, type, clause, &trace));
  }
  // Replacing the routine would invalidate the stored values.
  if (!trace.routine_positions.empty() && (clause == kIndexClause || clause == kGenerationClause)) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "user-defined functions in {} are not supported", clause);
  }
  TRY(freeze_names(context, expression, trace));
  std::string sql = TRY(format_expression(expression));
  // The added casts count against the nesting limit at each later use.
  TRY(parse_expression(sql));
  return sql;
}

bool is_mutable_node(const plan::Expression& expression) {
  const auto* call = expression.get_if<plan::FunctionCall>();
  if (call == nullptr) return expression.get_if<plan::SystemCall>() != nullptr;
  if (call->function->volatility == Volatility::kImmutable) return false;
  // Release 0.1.0 accepted a cast of an interval to text, and its backups must restore.
  if (expression.operands.size() == 1 && expression.operands[0].type.id == TypeId::kInterval &&
      get_type_info(expression.type.id).category == TypeCategory::kString) {
    return false;
  }
  // These are stable only because they cast an argument of any type to text.
  if (call->name != "||" && call->name != "quote_literal" && call->name != "quote_nullable") {
    return true;
  }
  return std::ranges::any_of(expression.operands, [](const plan::Expression& operand) {
    const std::optional<Cast> cast =
        find_cast(operand.type, {TypeId::kText}, CastContext::kExplicit);
    return !cast || cast->get_volatility() != Volatility::kImmutable;
  });
}

// A backup of an earlier release can have the text of a regproc or regprocedure.
bool must_refuse_as_mutable(const StatementContext& context, const plan::Expression& expression) {
  return !context.is_restoring() && contains_expression(expression, is_mutable_node);
}

// Returns whether PostgreSQL has operators between the two types, and so converts neither.
bool have_common_operators(TypeId left, TypeId right) {
  const auto is_date_or_time = [](TypeId type) {
    return get_type_info(type).category == TypeCategory::kDatetime;
  };
  return left == right || (is_date_or_time(left) && is_date_or_time(right)) ||
         (get_type_info(left).category == TypeCategory::kNumeric &&
          have_same_key_encoding(left, right));
}

// Sets types[p] to the type in which the reference to slot at position p is used.
void collect_used_types(const plan::Expression& expression, plan::Slot slot,
                        std::map<int, TypeId>& types) {
  const plan::Expression* source = &expression;
  while (const auto* call = source->get_if<plan::FunctionCall>()) {
    const bool is_cast = call->name.empty();
    if (!is_cast) break;
    source = &source->operands.front();
  }
  const auto* reference = source->get_if<plan::SlotReference>();
  if (reference != nullptr && reference->slot == slot) types[source->position] = expression.type.id;
  for (const plan::Expression& operand : source->operands) {
    collect_used_types(operand, slot, types);
  }
}

// Returns, by position, the type to which each number, time or string is implicitly converted.
// changes_padding includes the conversions between varchar and text, which decide whether a
// comparison with char(n) ignores trailing spaces.
std::map<int, TypeId> list_conversions(const BindingTrace& trace, bool changes_padding) {
  using enum TypeCategory;
  std::map<int, TypeId> types;
  for (const auto& [position, casts] : trace.implicit_casts) {
    const auto [source, target] = *casts.begin();
    const TypeCategory category = get_type_info(source).category;
    const bool is_relevant = !have_same_key_encoding(source, target) ||
                             (changes_padding && category == kString && source != target);
    if (position != 0 && casts.size() == 1 && is_relevant &&
        (category == kNumeric || category == kDatetime || category == kString)) {
      types[position] = target;
    }
  }
  return types;
}

// Returns whether the operands of call are used in types of several categories, as in date + int.
bool mixes_categories(const ast::Expression& call, const BindingTrace& trace) {
  std::set<TypeCategory> categories;
  for (const ast::Expression& operand : call.operands) {
    const auto casts = trace.implicit_casts.find(operand.position);
    if (casts != trace.implicit_casts.end())
      categories.insert(get_type_info(casts->second.begin()->second).category);
  }
  return categories.size() > 1;
}

// Returns whether PostgreSQL converts operand operand_index of expression to the type in which it
// is used, even if the two types have common operators.
bool converts_operand(const ast::Expression& expression, std::size_t operand_index,
                      const BindingTrace& trace) {
  using enum ast::Construct;
  if (const auto* call = std::get_if<ast::OperatorCall>(&expression.node)) {
    return call->name == "%" || call->name == "&" || call->name == "|" || call->name == "#" ||
           call->name == "<<" || call->name == ">>" || mixes_categories(expression, trace);
  }
  if (const auto* construct = std::get_if<ast::Construct>(&expression.node)) {
    return *construct == kCoalesce || *construct == kGreatest || *construct == kLeast ||
           *construct == kArray || *construct == kSubscript || *construct == kSlice;
  }
  if (const auto* choice = std::get_if<ast::Case>(&expression.node)) {
    const bool is_then_value = operand_index > 0 && (operand_index % 2 == 0) == choice->has_subject;
    return is_then_value || operand_index + 1 == expression.operands.size();
  }
  return std::holds_alternative<ast::FunctionCall>(expression.node);
}

// Adds to types, by position, the implicit conversion of each such operand that reads the column
// column_name. Returns whether expression reads it.
bool collect_operand_conversions(const ast::Expression& expression, std::string_view column_name,
                                 const BindingTrace& trace, std::map<int, TypeId>& types) {
  const auto* reference = std::get_if<ast::ColumnReference>(&expression.node);
  bool is_read = reference != nullptr && reference->column == column_name;
  for (std::size_t index = 0; index < expression.operands.size(); ++index) {
    const ast::Expression& operand = expression.operands[index];
    if (!collect_operand_conversions(operand, column_name, trace, types)) continue;
    is_read = true;
    const auto casts = trace.implicit_casts.find(operand.position);
    if (casts == trace.implicit_casts.end() || !converts_operand(expression, index, trace))
      continue;
    for (const auto& [source, target] : casts->second) {
      if (source != target && have_common_operators(source, target))
        types[operand.position] = target;
    }
  }
  return is_read;
}

// Casts each operand whose position is in types, unless it already has a cast.
void add_operand_casts(const Catalog& catalog, const std::map<int, TypeId>& types,
                       ast::Expression& expression) {
  for (ast::Expression& operand : expression.operands) {
    add_operand_casts(catalog, types, operand);
    const auto type = types.find(operand.position);
    if (type != types.end() && !std::holds_alternative<ast::Cast>(expression.node)) {
      wrap_in_cast(catalog, type->second, operand);
    }
  }
}

// Returns whether expression implicitly converts an operand to or from char(n).
Result<bool> has_padded_operand(StatementContext& context, const TableSchema& table,
                                const ast::Expression& expression) {
  BindingTrace trace;
  TRY(bind_row_expression(expression, context, &table, {}, kCheckClause, &trace));
  return std::ranges::any_of(trace.implicit_casts, [](const auto& entry) {
    return std::ranges::any_of(entry.second, [](const std::pair<TypeId, TypeId>& cast) {
      return (cast.first == TypeId::kBpchar) != (cast.second == TypeId::kBpchar);
    });
  });
}

constexpr std::array kNameTypes = {TypeId::kRegclass, TypeId::kRegtype, TypeId::kRegnamespace};

// Returns the text of the string literal that expression casts to type, or nullptr.
std::string* find_cast_literal(ast::Expression& expression, TypeId type, bool is_array = false) {
  const auto* cast = std::get_if<ast::Cast>(&expression.node);
  if (cast == nullptr || cast->type.name != get_type_info(type).name ||
      cast->type.is_array != is_array)
    return nullptr;
  auto* literal = std::get_if<ast::Literal>(&expression.operands[0].node);
  return literal != nullptr && literal->kind == ast::Literal::Kind::kString ? &literal->text
                                                                            : nullptr;
}

// Returns the type that expression names, if it is a valid regtype literal.
std::optional<TypeId> resolve_type_literal(const Catalog& catalog, ast::Expression& expression) {
  const std::string* text = find_cast_literal(expression, TypeId::kRegtype);
  if (text == nullptr) return std::nullopt;
  // An OID and a built-in type need no catalog.
  if (const Result<Value> oid = parse_text({TypeId::kRegtype}, *text, EvaluationContext())) {
    return static_cast<TypeId>(oid->get_integer());
  }
  const Result<TypeId> type = resolve_type_text(catalog, *text, kStoredSearchPath);
  return type ? std::optional(*type) : std::nullopt;
}

std::vector<std::string*> list_stored_expressions(TableSchema& table) {
  std::vector<std::string*> expressions = list_row_expressions(table);
  for (ColumnSchema& column : table.columns) {
    if (!column.default_sql.empty()) expressions.push_back(&column.default_sql);
  }
  for (TriggerSchema& trigger : table.triggers) {
    if (!trigger.condition_sql.empty()) expressions.push_back(&trigger.condition_sql);
  }
  return expressions;
}

std::vector<std::string*> list_stored_expressions(RoutineSchema& routine) {
  std::vector<std::string*> expressions;
  for (RoutineParameter& parameter : routine.parameters) {
    if (!parameter.default_sql.empty()) expressions.push_back(&parameter.default_sql);
  }
  return expressions;
}

std::vector<std::string*> list_stored_expressions(TypeSchema& type) {
  std::vector<std::string*> expressions;
  if (!type.default_sql.empty()) expressions.push_back(&type.default_sql);
  for (CheckConstraint& check : type.checks) {
    expressions.push_back(&check.sql);
  }
  return expressions;
}

template <typename Schema>
Result<void> rewrite_objects(CatalogEditor& editor,
                             absl::FunctionRef<bool(ast::Expression&)> rewrite_node) {
  for (const Schema* old_schema : editor.get_catalog().list_objects<Schema>()) {
    Schema schema = *old_schema;
    bool is_changed = false;
    for (std::string* sql : list_stored_expressions(schema)) {
      ast::Expression root = TRY(parse_stored_expression(*sql));
      bool is_rewritten = false;
      visit_expressions(root, [&](ast::Expression& node) { is_rewritten |= rewrite_node(node); });
      if (is_rewritten) *sql = TRY(format_qualified_expression(root));
      is_changed |= is_rewritten;
    }
    if (is_changed) TRY(editor.put_object(std::move(schema)));
  }
  return {};
}

}  // namespace

Result<std::optional<std::string>> expand_name_array(const BindingTrace::Literal& literal) {
  if (!is_array_type(literal.type.id) || !literal.absolute_text) return std::nullopt;
  const TypeId type = get_element_type(literal.type.id);
  if (std::ranges::count(kNameTypes, type) == 0) return std::nullopt;
  const Value names =
      TRY(parse_text({TypeId::kTextArray}, *literal.absolute_text, EvaluationContext()));
  std::vector<std::string> elements;
  for (const Value& name : names.get_array()) {
    elements.push_back(
        fmt::format("{}::{}", name.is_null() ? "NULL" : quote_string_literal(name.get_string()),
                    get_type_info(type).name));
  }
  if (elements.empty()) return std::nullopt;
  return fmt::format("(ARRAY[{}])", fmt::join(elements, ", "));
}

Result<ast::Expression> parse_stored_expression(std::string_view sql) {
  ast::Expression root = TRY(parse_expression(sql));
  std::vector<std::pair<ast::Expression*, BindingTrace::Literal>> arrays;
  visit_expressions(root, [&](ast::Expression& expression) {
    for (const TypeId type : kNameTypes) {
      if (const std::string* text = find_cast_literal(expression, type, /*is_array=*/true)) {
        arrays.push_back({&expression.operands.front(),
                          {.type = {*find_array_type(type)}, .absolute_text = *text}});
      }
    }
  });
  for (const auto& [expression, literal] : arrays) {
    if (const auto constructor = TRY(expand_name_array(literal)))
      *expression = TRY(parse_expression(*constructor));
  }
  return root;
}

std::optional<ObjectId> find_named_type(const Catalog& catalog, ast::Expression& expression) {
  const auto* cast = std::get_if<ast::Cast>(&expression.node);
  if (cast == nullptr) return std::nullopt;
  if (const TypeSchema* schema = catalog.find_type_schema(cast->type.schema, cast->type.name))
    return schema->id;
  const CatalogObject* object =
      catalog.find_type_object(resolve_type_literal(catalog, expression).value_or(TypeId::kNone));
  return object == nullptr ? std::nullopt : std::optional(get_object_id(*object));
}

std::optional<ObjectId> find_named_namespace(const Catalog& catalog, ast::Expression& expression) {
  const std::string* text = find_cast_literal(expression, TypeId::kRegnamespace);
  if (text == nullptr) return std::nullopt;
  if (const Result<Value> oid = parse_text({TypeId::kOid}, *text, EvaluationContext()))
    return oid->get_integer();
  const Result<std::vector<std::string>> names = split_identifiers(*text, '\0');
  return names ? catalog.find_namespace(names->front()) : std::nullopt;
}

void visit_expressions(ast::Expression& expression,
                       absl::FunctionRef<void(ast::Expression&)> visit) {
  visit(expression);
  for (ast::Expression& operand : expression.operands) {
    visit_expressions(operand, visit);
  }
}

Result<RowExpression> bind_check(StatementContext& context, const TableSchema& table,
                                 std::string_view sql) {
  return RowExpression::create_from_stored_sql(sql, context, &table, {TypeId::kBool}, kCheckClause);
}

Result<bool> is_check_immutable(StatementContext& context, const TableSchema& table,
                                std::string_view sql) {
  return !contains_expression(
      TRY(bind_stored_expression(sql, context, &table, {TypeId::kBool}, kCheckClause)),
      is_mutable_node);
}

Result<RowExpression> bind_default(StatementContext& context, const ColumnSchema& column) {
  return RowExpression::create_from_stored_sql(context.catalog->get_default_sql(column), context,
                                               nullptr, column.type, kDefaultClause);
}

Result<std::string> format_check(StatementContext& context, const TableSchema& table,
                                 ast::Expression expression) {
  return format_stored_expression(std::move(expression), context, &table, {TypeId::kBool},
                                  kCheckClause);
}

Result<std::string> format_default(StatementContext& context, Type type,
                                   ast::Expression expression) {
  bool has_column_reference = false;
  visit_expressions(expression, [&](const ast::Expression& node) {
    has_column_reference |= std::holds_alternative<ast::ColumnReference>(node.node);
  });
  if (has_column_reference) {
    return make_error(ErrorCode::kFeatureNotSupported,
                      "cannot use column reference in DEFAULT expression");
  }
  auto* literal = std::get_if<ast::Literal>(&expression.node);
  // ActiveRecord recognizes a numeric default only with a digit before its point.
  if (literal != nullptr && literal->kind == ast::Literal::Kind::kNumber) {
    const std::size_t offset = literal->text.find_first_not_of('-');
    if (literal->text[offset] == '.') literal->text.insert(offset, "0");
  }
  if (literal != nullptr && literal->kind == ast::Literal::Kind::kNull) {
    // It overrides the default of a domain.
    return type.is_domain() ? "NULL" : "";
  }
  Result<std::string> sql =
      format_stored_expression(expression, context, nullptr, type, kDefaultClause);
  // Release 0.2.0 could round a literal out of its range. That default fails each use, as it did.
  if (!sql && context.is_restoring() && sql.error()->code == ErrorCode::kDatetimeFieldOverflow)
    return format_expression(expression);
  return sql;
}

Result<std::string> format_index_expression(StatementContext& context, const TableSchema& table,
                                            Type type, ast::Expression expression) {
  replace_dumped_domain_casts(context, expression);
  return format_stored_expression(std::move(expression), context, &table, type, kIndexClause);
}

Result<void> analyze_index_expressions(StatementContext& context, const TableSchema& table,
                                       IndexSchema& index) {
  plan::SlotSet inputs;
  const auto analyze_sql = [&](std::string_view sql, Type type) -> Result<Type> {
    const plan::Expression expression =
        TRY(bind_stored_expression(sql, context, &table, type, kIndexClause));
    if (must_refuse_as_mutable(context, expression)) {
      return make_error(ErrorCode::kInvalidObjectDefinition,
                        "index expression {} calls a function that is not immutable", sql);
    }
    add_read_slots(expression, inputs);
    return expression.type;
  };
  if (!index.predicate_sql.empty()) TRY(analyze_sql(index.predicate_sql, {TypeId::kBool}));
  for (IndexColumn& column : index.columns) {
    if (!column.expression) continue;
    column.expression->result.type = TRY(analyze_sql(column.expression->sql, {})).get_base_type();
  }
  index.expression_inputs.assign(inputs.begin(), inputs.end());
  return {};
}

Result<void> define_generation(StatementContext& context, TableSchema& table,
                               std::size_t column_index, ast::Expression expression) {
  ColumnSchema& column = table.columns[column_index];
  replace_dumped_domain_casts(context, expression);
  TRY(format_stored_expression(expression, context, &table, column.type.get_base_type(),
                               kGenerationClause));
  if (must_refuse_as_mutable(
          context, TRY(bind_row_expression(expression, context, &table, column.type.get_base_type(),
                                           kGenerationClause)))) {
    return make_error(ErrorCode::kInvalidObjectDefinition,
                      R"(the generation expression of column "{}" is not immutable)", column.name);
  }
  column.generation_sql = TRY(format_stored_expression(std::move(expression), context, &table,
                                                       column.type, kGenerationClause));
  for (std::size_t index = 0; index < table.columns.size(); ++index) {
    if (!table.columns[index].is_generated()) continue;
    if (const ColumnSchema* reader =
            TRY(find_generated_reader(context, table, static_cast<std::uint16_t>(index)))) {
      return make_error(ErrorCode::kInvalidObjectDefinition,
                        R"(generated column "{}" cannot read generated column "{}")", reader->name,
                        table.columns[index].name);
    }
  }
  return {};
}

Result<RowExpression> bind_generation(StatementContext& context, const TableSchema& table,
                                      const ColumnSchema& column) {
  return RowExpression::create_from_stored_sql(column.generation_sql, context, &table, column.type,
                                               kGenerationClause);
}

Result<const ColumnSchema*> find_generated_reader(StatementContext& context,
                                                  const TableSchema& table,
                                                  std::uint16_t column_index) {
  for (const ColumnSchema& column : table.columns) {
    if (!column.is_generated()) continue;
    const RowExpression generation = TRY(bind_generation(context, table, column));
    if (std::ranges::count(generation.get_column_indexes(), column_index) > 0) return &column;
  }
  return nullptr;
}

std::vector<std::string*> list_row_expressions(TableSchema& table) {
  std::vector<std::string*> expressions;
  for (ColumnSchema& column : table.columns) {
    if (column.is_generated()) expressions.push_back(&column.generation_sql);
  }
  for (CheckConstraint& check : table.checks) {
    expressions.push_back(&check.sql);
  }
  for (IndexSchema& index : table.indexes) {
    if (!index.predicate_sql.empty()) expressions.push_back(&index.predicate_sql);
    for (IndexColumn& column : index.columns) {
      if (column.expression) expressions.push_back(&column.expression->sql);
    }
  }
  return expressions;
}

Result<void> rewrite_stored_expressions(CatalogEditor& editor,
                                        absl::FunctionRef<bool(ast::Expression&)> rewrite_node) {
  TRY(rewrite_objects<TableSchema>(editor, rewrite_node));
  TRY(rewrite_objects<RoutineSchema>(editor, rewrite_node));
  return rewrite_objects<TypeSchema>(editor, rewrite_node);
}

Result<std::string> freeze_column_casts(StatementContext& context, const TableSchema& table,
                                        std::string_view sql, std::uint16_t column_index,
                                        TypeId new_type) {
  const TypeId old_type = table.columns[column_index].type.id;
  if (new_type == old_type) return std::string(sql);
  ast::Expression root = TRY(parse_expression(sql));
  const StoredSqlScope scope(context);
  const auto reads_changed_column = [&](const ast::Expression& expression) {
    return reads_column(expression, table.columns[column_index].name);
  };
  const bool is_expanded = (!have_same_key_encoding(old_type, new_type) ||
                            TRY(has_padded_operand(context, table, root))) &&
                           TRY(expand_comparisons(context, &table, reads_changed_column, root));
  const bool changes_padding = old_type == TypeId::kBpchar || new_type == TypeId::kBpchar;
  renumber_nodes(root);
  BindingTrace trace;
  std::map<int, TypeId> types;
  collect_used_types(TRY(bind_row_expression(root, context, &table, {}, kCheckClause, &trace)),
                     column_index, types);
  if (types.empty()) return std::string(sql);
  std::map<int, TypeId> other_types = list_conversions(trace, changes_padding);
  std::erase_if(other_types, [&](const auto& entry) { return types.contains(entry.first); });
  std::erase_if(types,
                [&](const auto& entry) { return have_common_operators(old_type, entry.second); });
  collect_operand_conversions(root, table.columns[column_index].name, trace, types);
  std::erase_if(types, [&](const auto& entry) { return entry.second == new_type; });
  types.merge(other_types);
  if (types.empty() && !is_expanded) return std::string(sql);
  add_operand_casts(*context.catalog, types, root);
  std::string new_sql = TRY(format_expression(root));
  TRY(parse_expression(new_sql));
  return new_sql;
}

Result<std::string> freeze_interval_default(StatementContext& context, const ColumnSchema& column) {
  if (column.type.id != TypeId::kInterval) return column.default_sql;
  const ast::Expression root = TRY(parse_expression(column.default_sql));
  const auto* literal = std::get_if<ast::Literal>(&root.node);
  if (literal == nullptr || literal->kind != ast::Literal::Kind::kString) return column.default_sql;
  const DefaultFormatScope default_formats(context);
  const Value value = TRY(parse_text(column.type, literal->text, context.evaluation));
  return quote_string_literal(format_value(TypeId::kInterval, value, context.evaluation)) +
         "::interval";
}

bool rename_type_reference(const Catalog& catalog, ast::Expression& expression,
                           const TypeSchema& schema, std::string_view new_name) {
  if (find_named_type(catalog, expression) != schema.id) return false;
  if (const std::optional<TypeId> type = resolve_type_literal(catalog, expression)) {
    *find_cast_literal(expression, TypeId::kRegtype) =
        format_qualified_name(catalog.get_namespace_of(schema.id), new_name) +
        (type == schema.type ? "" : "[]");
  } else {
    std::get<ast::Cast>(expression.node).type.name = new_name;
  }
  return true;
}

Result<std::string> rename_column_references(std::string_view sql, std::string_view old_name,
                                             std::string_view new_name, bool needs_qualifier) {
  ast::Expression root = TRY(parse_expression(sql));
  visit_expressions(root, [&](ast::Expression& expression) {
    auto* reference = std::get_if<ast::ColumnReference>(&expression.node);
    if (reference == nullptr || (needs_qualifier && reference->table.empty())) return;
    if (reference->column == old_name) reference->column = new_name;
  });
  return format_qualified_expression(root);
}

Result<std::string> format_trigger_condition(StatementContext& context, const TableSchema& table,
                                             ast::Expression condition) {
  BindingTrace trace;
  TRY(bind_trigger_condition(condition, context, table, &trace));
  if (TRY(separate_ambiguous_literals(context, trace, condition))) {
    trace = {};
    TRY(bind_trigger_condition(condition, context, table, &trace));
  }
  // A change of columns is checked only against the literals of a routine with that row type.
  for (const auto& [position, literal] : trace.literals) {
    const CatalogObject* object = context.catalog->find_type_object(literal.type.id);
    if (object != nullptr && std::ranges::count(trace.named_objects, get_object_id(*object)) == 0)
      TRY(check_not_row_type(*context.catalog, literal.type.id));
  }
  TRY(freeze_names(context, condition, trace));
  return format_qualified_expression(condition);
}

}  // namespace quorate
