#include "sql/ddl/expression_rewrites.h"

#include <algorithm>

#include "sql/binder/binder.h"
#include "sql/catalog/object_names.h"
#include "sql/ddl/stored_expression.h"
#include "types/array.h"
#include "types/cast.h"

namespace quorate {
namespace {

ast::TypeName make_type_name(const Catalog& catalog, TypeId type) {
  const bool is_array = is_array_type(type) && !is_vector_type(type);
  const TypeInfo& info = get_type_info(is_array ? get_element_type(type) : type);
  const TypeSchema* schema = catalog.find_type_schema(info.id);
  if (schema == nullptr) return {.name = std::string(info.name), .is_array = is_array};
  return {.schema = get_stored_qualifier(catalog.get_namespace_of(schema->id)),
          .name = schema->name,
          .is_array = is_array};
}

// Each level of nested constructs can multiply the size.
constexpr std::size_t kMaxExpandedNodeCount = 1'000'000;

std::size_t count_nodes(const ast::Expression& expression) {
  std::size_t count = 1;
  for (const ast::Expression& operand : expression.operands) {
    count += count_nodes(operand);
  }
  return count;
}

bool is_untyped_literal(const ast::Expression& expression) {
  const auto* literal = std::get_if<ast::Literal>(&expression.node);
  return literal != nullptr && (literal->kind == ast::Literal::Kind::kNull ||
                                literal->kind == ast::Literal::Kind::kString);
}

ast::Expression make_comparison(std::string name, const ast::Expression& left,
                                const ast::Expression& right) {
  return {.node = ast::OperatorCall{std::move(name)}, .operands = {left, right}};
}

ast::Expression expand_between(const ast::Expression& between) {
  const std::vector<ast::Expression>& operands = between.operands;
  const auto make_range_test = [&](std::size_t lower_index, std::size_t upper_index) {
    return ast::Expression{.node = ast::Construct::kAnd,
                           .operands = {make_comparison(">=", operands[0], operands[lower_index]),
                                        make_comparison("<=", operands[0], operands[upper_index])}};
  };
  if (between.is(ast::Construct::kBetween)) return make_range_test(1, 2);
  return {.node = ast::Construct::kOr, .operands = {make_range_test(1, 2), make_range_test(2, 1)}};
}

// Like the binder, compares the subject with one array of the elements that read no column, if
// they and the subject have a common type.
Result<ast::Expression> expand_in_list(StatementContext& context, const TableSchema* table,
                                       ast::Expression list) {
  const auto bind_type = [&](const ast::Expression& operand) -> Result<Type> {
    if (is_untyped_literal(operand)) return Type{TypeId::kUnknown};
    return TRY(bind_row_expression(operand, context, table, {}, "a stored expression")).type;
  };
  const ast::Expression& subject = list.operands.front();
  std::vector<ast::Expression> constants;
  std::vector<ast::Expression> terms;
  for (ast::Expression& element : std::span(list.operands).subspan(1)) {
    if (subject.is(ast::Construct::kRow) || reads_column(element)) {
      terms.push_back(make_comparison("=", subject, element));
    } else {
      constants.push_back(element);
    }
  }
  std::vector<Type> types;
  std::optional<TypeId> common_type;
  if (constants.size() > 1) {
    types.push_back(TRY(bind_type(subject)));
    for (const ast::Expression& constant : constants) {
      types.push_back(TRY(bind_type(constant)));
    }
    const Result<Type> type = select_common_type(types, "IN");
    if (type && type->id != TypeId::kRecord && find_array_type(type->id)) common_type = type->id;
  }
  if (common_type) {
    for (std::size_t index = 0; index < constants.size(); ++index) {
      if (types[index + 1].id != *common_type)
        wrap_in_cast(*context.catalog, *common_type, constants[index]);
    }
    const ast::Expression array{.node = ast::Construct::kArray, .operands = std::move(constants)};
    terms.insert(terms.begin(), {.node = ast::ArrayComparison{.operator_name = "="},
                                 .operands = {subject, array}});
  } else {
    for (const ast::Expression& constant : constants) {
      terms.push_back(make_comparison("=", subject, constant));
    }
  }
  if (terms.size() == 1) return std::move(terms.front());
  return ast::Expression{.node = ast::Construct::kOr, .operands = std::move(terms)};
}

// Returns the target type, if expression casts a literal to a user type, directly or after
// other casts.
std::optional<Type> find_literal_cast_type(const StatementContext& context,
                                           const ast::Expression& expression) {
  const auto* cast = std::get_if<ast::Cast>(&expression.node);
  if (cast == nullptr || is_built_in_type_name(cast->type.name)) return std::nullopt;
  const ast::Expression* source = &expression;
  while (std::holds_alternative<ast::Cast>(source->node))
    source = &source->operands.front();
  if (!std::holds_alternative<ast::Literal>(source->node)) return std::nullopt;
  const Result<Type> type = resolve_type_name(context, cast->type);
  return type ? std::optional(*type) : std::nullopt;
}

}  // namespace

void wrap_in_cast(const Catalog& catalog, TypeId type, ast::Expression& expression) {
  ast::Expression cast{.node = ast::Cast{make_type_name(catalog, type)}};
  cast.operands.push_back(std::move(expression));
  expression = std::move(cast);
}

void replace_dumped_domain_casts(const StatementContext& context, ast::Expression& expression) {
  if (!context.is_loading_dump()) return;
  visit_expressions(expression, [&](ast::Expression& node) {
    const std::optional<Type> type = find_literal_cast_type(context, node);
    if (!type || !type->is_domain()) return;
    // Only the text of an array has the typmod applied.
    if (type->typmod != kNoTypmod &&
        !(is_array_type(type->domain) && is_untyped_literal(node.operands.front()))) {
      return;
    }
    ast::TypeName& name = std::get<ast::Cast>(node.node).type;
    const int position = name.position;
    name = make_type_name(*context.catalog, type->id);
    name.position = position;
    if (name.schema.empty() && !is_built_in_type_name(name.name)) name.schema = kPublicNamespace;
  });
}

std::map<int, TypeId> remove_dumped_row_casts(const StatementContext& context,
                                              ast::Expression& expression) {
  std::map<int, TypeId> types;
  if (!context.is_loading_dump()) return types;
  visit_expressions(expression, [&](ast::Expression& node) {
    const std::optional<Type> type = find_literal_cast_type(context, node);
    if (!type || check_not_row_type(*context.catalog, type->id)) return;
    const auto* literal = std::get_if<ast::Literal>(&node.operands.front().node);
    if (literal == nullptr || literal->kind != ast::Literal::Kind::kString) return;
    node = ast::Expression(std::move(node.operands.front()));
    types[node.position] = type->id;
  });
  return types;
}

bool reads_column(const ast::Expression& expression, std::string_view column_name) {
  if (const auto* reference = std::get_if<ast::ColumnReference>(&expression.node))
    return column_name.empty() || reference->column == column_name;
  return std::ranges::any_of(expression.operands, [&](const ast::Expression& operand) {
    return reads_column(operand, column_name);
  });
}

Result<bool> expand_comparisons(StatementContext& context, const TableSchema* table,
                                absl::FunctionRef<bool(const ast::Expression&)> is_selected,
                                ast::Expression& expression) {
  using enum ast::Construct;
  bool is_changed = false;
  for (ast::Expression& operand : expression.operands) {
    is_changed |= TRY(expand_comparisons(context, table, is_selected, operand));
  }
  const bool is_between = expression.is(kBetween) || expression.is(kBetweenSymmetric);
  if (!(is_between || expression.is(kIn)) || !is_selected(expression)) return is_changed;
  if (count_nodes(expression.operands.front()) * expression.operands.size() >
      kMaxExpandedNodeCount) {
    return make_error(ErrorCode::kStatementTooComplex,
                      "IN or BETWEEN in a stored expression expands to more than {} nodes",
                      kMaxExpandedNodeCount);
  }
  expression =
      is_between ? expand_between(expression) : TRY(expand_in_list(context, table, expression));
  return true;
}

}  // namespace quorate
