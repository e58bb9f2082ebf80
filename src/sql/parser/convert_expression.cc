#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <bitset>

#include "sql/parser/convert.h"

namespace quorate {
namespace {

using ast::Construct;
using ast::Expression;

template <typename... Operands>
Expression make_expression(decltype(Expression::node) node, int location, Operands... operands) {
  Expression expression{.node = std::move(node), .position = get_position(location)};
  expression.operands.reserve(sizeof...(operands));
  (expression.operands.push_back(std::move(operands)), ...);
  return expression;
}

Expression negate_if(bool is_negated, Expression expression) {
  if (!is_negated) return expression;
  const int location = expression.position - 1;
  return make_expression(Construct::kNot, location, std::move(expression));
}

Expression make_integer(int value) {
  return {.node = ast::Literal{.kind = ast::Literal::Kind::kInteger, .integer = value}};
}

// Appends node to the operands of parent, or each element if node is a list. Ignores a null node.
Result<void> append_operands(Expression& parent, const void* node, int depth) {
  if (node == nullptr) return {};
  if (get_tag(node) != T_List) {
    parent.operands.push_back(TRY(convert_expression(&cast_node<Node>(node), depth)));
    return {};
  }
  for (const Node* element : get_elements(&cast_node<List>(node))) {
    parent.operands.push_back(TRY(convert_expression(element, depth)));
  }
  return {};
}

// Builds an expression whose operands are the nodes and lists in children.
Result<Expression> convert_node(decltype(Expression::node) node, int location,
                                std::initializer_list<const void*> children, int depth) {
  Expression expression = make_expression(std::move(node), location);
  expression.operands.reserve(children.size());
  for (const void* child : children) {
    TRY(append_operands(expression, child, depth));
  }
  return expression;
}

Result<Expression> convert_constant(const A_Const& constant) {
  using Kind = ast::Literal::Kind;
  const auto make_literal = [&](ast::Literal literal) {
    return make_expression(std::move(literal), constant.location);
  };
  if (constant.isnull) return make_literal({});
  switch (constant.val.node.type) {
    case T_Integer:
      return make_literal({.kind = Kind::kInteger, .integer = constant.val.ival.ival});
    case T_Float:
      return make_literal({.kind = Kind::kNumber, .text = constant.val.fval.fval});
    case T_Boolean:
      return make_literal(
          {.kind = Kind::kBoolean, .integer = constant.val.boolval.boolval ? 1 : 0});
    case T_String:
      return make_literal({.kind = Kind::kString, .text = constant.val.sval.sval});
    default:
      return make_literal({.kind = Kind::kBitString, .text = constant.val.bsval.bsval});
  }
}

Result<Expression> convert_column_reference(const ColumnRef& reference) {
  const auto fields = get_elements(reference.fields);
  if (fields.size() > 3) {
    return make_unsupported_error("a database-qualified name", reference.location);
  }
  ast::ColumnReference column;
  if (fields.size() == 3) column.schema = get_string(fields[0]);
  if (fields.size() >= 2) column.table = get_string(fields[fields.size() - 2]);
  if (get_tag(fields.back()) == T_String) column.column = get_string(fields.back());
  return make_expression(std::move(column), reference.location);
}

std::string get_operator_name(const List* names) {
  return std::string(get_string(get_elements(names).back()));
}

Result<Expression> convert_operator(const A_Expr& node, int depth) {
  const auto convert_as = [&](decltype(Expression::node) kind,
                              bool is_negated) -> Result<Expression> {
    return negate_if(is_negated, TRY(convert_node(std::move(kind), node.location,
                                                  {node.lexpr, node.rexpr}, depth)));
  };
  std::string name = get_operator_name(node.name);
  switch (node.kind) {
    case AEXPR_OP:
    case AEXPR_LIKE:
    case AEXPR_ILIKE:
    case AEXPR_SIMILAR:
      return convert_as(ast::OperatorCall{std::move(name)}, false);
    case AEXPR_OP_ANY:
    case AEXPR_OP_ALL:
      return convert_as(ast::ArrayComparison{std::move(name), node.kind == AEXPR_OP_ALL}, false);
    case AEXPR_DISTINCT:
    case AEXPR_NOT_DISTINCT:
      return convert_as(Construct::kIsDistinct, node.kind == AEXPR_NOT_DISTINCT);
    case AEXPR_NULLIF:
      return convert_as(Construct::kNullIf, false);
    case AEXPR_IN:
      return convert_as(Construct::kIn, name == "<>");
    case AEXPR_BETWEEN:
    case AEXPR_NOT_BETWEEN:
      return convert_as(Construct::kBetween, node.kind == AEXPR_NOT_BETWEEN);
    case AEXPR_BETWEEN_SYM:
    case AEXPR_NOT_BETWEEN_SYM:
      return convert_as(Construct::kBetweenSymmetric, node.kind == AEXPR_NOT_BETWEEN_SYM);
  }
  return make_unsupported_error("this operator syntax", node.location);
}

Result<Expression> convert_boolean_operator(const BoolExpr& node, int depth) {
  Construct construct = Construct::kNot;
  if (node.boolop == AND_EXPR) construct = Construct::kAnd;
  if (node.boolop == OR_EXPR) construct = Construct::kOr;
  return convert_node(construct, node.location, {node.args}, depth);
}

Result<Expression> convert_boolean_test(const BooleanTest& test, int depth) {
  const BoolTestType type = test.booltesttype;
  Construct construct = Construct::kIsUnknown;
  if (type == IS_TRUE || type == IS_NOT_TRUE) construct = Construct::kIsTrue;
  if (type == IS_FALSE || type == IS_NOT_FALSE) construct = Construct::kIsFalse;
  return negate_if(type == IS_NOT_TRUE || type == IS_NOT_FALSE || type == IS_NOT_UNKNOWN,
                   TRY(convert_node(construct, test.location, {test.arg}, depth)));
}

// The one function that takes named arguments. Passes all of them by position.
Result<Expression> convert_make_interval(const FuncCall& node, ast::FunctionCall call, int depth) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {"years", "months", "weeks", "days", "hours", "mins", "secs"});
  Expression result = make_expression(std::move(call), node.location);
  result.operands.resize(kNames.size(),
                         {.node = ast::Literal{.kind = ast::Literal::Kind::kInteger}});
  std::bitset<kNames.size()> is_given;
  bool has_name = false;
  for (const Node* argument : get_elements(node.args)) {
    std::size_t index = is_given.count();
    if (get_tag(argument) == T_NamedArgExpr) {
      const auto& named = cast_node<NamedArgExpr>(argument);
      index = std::ranges::find(kNames, named.name) - kNames.begin();
      argument = reinterpret_cast<const Node*>(named.arg);
      has_name = true;
    } else if (has_name) {
      return make_syntax_error("a positional argument cannot follow a named one", node.location);
    }
    if (index >= kNames.size() || is_given[index]) {
      return make_error(ErrorCode::kUndefinedFunction,
                        "make_interval takes each of {} at most once", fmt::join(kNames, ", "));
    }
    is_given[index] = true;
    result.operands[index] = TRY(convert_expression(argument, depth));
  }
  return result;
}

Result<Expression> convert_arguments(const FuncCall& node, ast::FunctionCall call, int depth) {
  std::vector<Expression> arguments;
  for (const Node* argument : get_elements(node.args)) {
    if (get_tag(argument) == T_NamedArgExpr) {
      const auto& named = cast_node<NamedArgExpr>(argument);
      if (std::ranges::count(call.argument_names, named.name) > 0) {
        return make_syntax_error(
            fmt::format(R"(argument name "{}" used more than once)", named.name), named.location);
      }
      call.argument_names.emplace_back(named.name);
      argument = &cast_node<Node>(named.arg);
    } else if (!call.argument_names.empty()) {
      return make_syntax_error("a positional argument cannot follow a named one", node.location);
    }
    arguments.push_back(TRY(convert_expression(argument, depth)));
  }
  return Expression{std::move(call), std::move(arguments), get_position(node.location)};
}

Result<Expression> convert_function_call(const FuncCall& node, int depth) {
  if (node.agg_within_group && node.over != nullptr) {
    return make_unsupported_error("OVER with WITHIN GROUP", node.location);
  }
  ast::FunctionCall call;
  call.name = TRY(convert_qualified_name(node.funcname, node.location));
  if (node.funcformat == COERCE_SQL_SYNTAX && call.name.name == "extract") {
    TRY(reject_parameter(get_elements(node.args)[0]));
  }
  call.has_star = node.agg_star;
  call.is_variadic = node.func_variadic;
  call.is_distinct = node.agg_distinct;
  call.is_within_group = node.agg_within_group;
  call.order_by = TRY(convert_sort_items(node.agg_order, depth));
  if (node.agg_filter != nullptr) {
    call.filter = std::make_shared<Expression>(TRY(convert_expression(node.agg_filter, depth)));
  }
  if (node.over != nullptr) {
    auto window = std::make_shared<ast::WindowDefinition>(TRY(convert_window(*node.over, depth)));
    // The grammar reports `OVER w` as a window named w.
    if (!window->name.empty()) window->base_name = std::exchange(window->name, {});
    call.window = std::move(window);
  }
  if (call.name.name == "make_interval") return convert_make_interval(node, std::move(call), depth);
  return convert_arguments(node, std::move(call), depth);
}

Result<Expression> convert_value_keyword(const SQLValueFunction& node) {
  const auto make_call = [&](const char* name) {
    return make_expression(ast::FunctionCall{.name = {.name = name}}, node.location);
  };
  const auto round_to_precision = [&](const char* type, Expression call) {
    if (node.typmod < 0) return call;
    return make_expression(ast::Cast{{.name = type, .modifiers = {node.typmod}}}, node.location,
                           std::move(call));
  };
  switch (node.op) {
    case SVFOP_CURRENT_DATE:
      return make_call("current_date");
    case SVFOP_CURRENT_TIMESTAMP:
    case SVFOP_CURRENT_TIMESTAMP_N:
      return round_to_precision("timestamptz", make_call("current_timestamp"));
    case SVFOP_LOCALTIMESTAMP:
    case SVFOP_LOCALTIMESTAMP_N:
      return round_to_precision("timestamp", make_call("localtimestamp"));
    case SVFOP_CURRENT_ROLE:
    case SVFOP_CURRENT_USER:
    case SVFOP_USER:
      return make_call("current_user");
    case SVFOP_SESSION_USER:
      return make_call("session_user");
    case SVFOP_CURRENT_CATALOG:
      return make_call("current_database");
    case SVFOP_CURRENT_SCHEMA:
      return make_call("current_schema");
    default:
      return make_unsupported_error("CURRENT_TIME or LOCALTIME", node.location);
  }
}

Result<Expression> convert_case(const CaseExpr& node, int depth) {
  Expression result = TRY(convert_node(ast::Case{.has_subject = node.arg != nullptr}, node.location,
                                       {node.arg}, depth));
  for (const CaseWhen* branch : get_elements<CaseWhen>(node.args)) {
    TRY(append_operands(result, branch->expr, depth));
    TRY(append_operands(result, branch->result, depth));
  }
  TRY(append_operands(result, node.defresult, depth));
  if (node.defresult == nullptr) result.operands.emplace_back();
  return result;
}

Result<Expression> convert_subquery(const SubLink& link, int depth) {
  using Kind = ast::Subquery::Kind;
  ast::Subquery subquery;
  subquery.query = TRY(convert_query(link.subselect, depth));
  if (link.subLinkType == EXISTS_SUBLINK) subquery.kind = Kind::kExists;
  if (link.subLinkType == ARRAY_SUBLINK) subquery.kind = Kind::kArray;
  if (link.subLinkType == ANY_SUBLINK || link.subLinkType == ALL_SUBLINK) {
    subquery.kind = link.subLinkType == ANY_SUBLINK ? Kind::kAny : Kind::kAll;
    // IN has no operator name.
    subquery.operator_name = link.operName == nullptr ? "=" : get_operator_name(link.operName);
  }
  return convert_node(std::move(subquery), link.location, {link.testexpr}, depth);
}

Result<Expression> convert_subscript(Expression array, const A_Indices& indices, int depth) {
  const int location = array.position - 1;
  Expression result = make_expression(indices.is_slice ? Construct::kSlice : Construct::kSubscript,
                                      location, std::move(array));
  TRY(append_operands(result, indices.lidx, depth));
  if (indices.is_slice && indices.lidx == nullptr) result.operands.push_back(make_integer(0));
  TRY(append_operands(result, indices.uidx, depth));
  if (indices.uidx == nullptr) result.operands.push_back(make_integer(PG_INT32_MAX));
  return result;
}

Result<Expression> convert_indirection(const A_Indirection& node, int depth) {
  depth += list_length(node.indirection);
  Expression result = TRY(convert_expression(node.arg, depth));
  for (const Node* step : get_elements(node.indirection)) {
    const int location = result.position - 1;
    if (get_tag(step) == T_A_Star) {
      result = make_expression(ast::FieldSelection{}, location, std::move(result));
    } else if (get_tag(step) == T_A_Indices) {
      result = TRY(convert_subscript(std::move(result), cast_node<A_Indices>(step), depth));
    } else {
      result = make_expression(ast::FieldSelection{std::string(get_string(step))}, location,
                               std::move(result));
    }
  }
  return result;
}

Result<Expression> convert_cast(const TypeCast& cast, int depth) {
  // Only the syntax `type 'literal'` has a location for its type and none for the cast.
  if (cast.location < 0 && cast.typeName->location >= 0) TRY(reject_parameter(cast.arg));
  return convert_node(ast::Cast{TRY(convert_type_name(*cast.typeName))}, cast.location, {cast.arg},
                      depth);
}

Result<Expression> convert_collate(const CollateClause& clause, int depth) {
  const bool is_c_collation = TRY(check_collation(clause.collname, clause.location));
  return convert_node(is_c_collation ? Construct::kCollate : Construct::kCollateDefault,
                      clause.location, {clause.arg}, depth);
}

Result<Expression> convert_construct(const Node* node, int depth) {
  switch (get_tag(node)) {
    case T_NullTest: {
      const auto& test = cast_node<NullTest>(node);
      return convert_node(test.nulltesttype == IS_NULL ? Construct::kIsNull : Construct::kIsNotNull,
                          test.location, {test.arg}, depth);
    }
    case T_CoalesceExpr: {
      const auto& coalesce = cast_node<CoalesceExpr>(node);
      return convert_node(Construct::kCoalesce, coalesce.location, {coalesce.args}, depth);
    }
    case T_MinMaxExpr: {
      const auto& extreme = cast_node<MinMaxExpr>(node);
      return convert_node(extreme.op == IS_GREATEST ? Construct::kGreatest : Construct::kLeast,
                          extreme.location, {extreme.args}, depth);
    }
    case T_A_ArrayExpr: {
      const auto& array = cast_node<A_ArrayExpr>(node);
      return convert_node(Construct::kArray, array.location, {array.elements}, depth);
    }
    case T_RowExpr: {
      const auto& row = cast_node<RowExpr>(node);
      return convert_node(Construct::kRow, row.location, {row.args}, depth);
    }
    case T_SetToDefault:
      return make_expression(Construct::kDefault, cast_node<SetToDefault>(node).location);
    case T_GroupingFunc:
      return convert_node(ast::FunctionCall{.name = {.name = "grouping"}},
                          cast_node<GroupingFunc>(node).location,
                          {cast_node<GroupingFunc>(node).args}, depth);
    case T_CurrentOfExpr:
      return make_unsupported_error("WHERE CURRENT OF");
    case T_XmlExpr:
    case T_XmlSerialize:
      return make_unsupported_error("XML");
    default:
      return make_unsupported_error(
          fmt::format("expression node {}", static_cast<int>(get_tag(node))));
  }
}

}  // namespace

Result<Expression> convert_expression(const Node* node, int depth) {
  TRY(check_depth(++depth));
  switch (get_tag(node)) {
    case T_A_Const:
      return convert_constant(cast_node<A_Const>(node));
    case T_ColumnRef:
      return convert_column_reference(cast_node<ColumnRef>(node));
    case T_ParamRef: {
      const auto& parameter = cast_node<ParamRef>(node);
      return make_expression(ast::Parameter{parameter.number}, parameter.location);
    }
    case T_A_Expr:
      return convert_operator(cast_node<A_Expr>(node), depth);
    case T_BoolExpr:
      return convert_boolean_operator(cast_node<BoolExpr>(node), depth);
    case T_BooleanTest:
      return convert_boolean_test(cast_node<BooleanTest>(node), depth);
    case T_FuncCall:
      return convert_function_call(cast_node<FuncCall>(node), depth);
    case T_SQLValueFunction:
      return convert_value_keyword(cast_node<SQLValueFunction>(node));
    case T_TypeCast:
      return convert_cast(cast_node<TypeCast>(node), depth);
    case T_CollateClause:
      return convert_collate(cast_node<CollateClause>(node), depth);
    case T_CaseExpr:
      return convert_case(cast_node<CaseExpr>(node), depth);
    case T_SubLink:
      return convert_subquery(cast_node<SubLink>(node), depth);
    case T_A_Indirection:
      return convert_indirection(cast_node<A_Indirection>(node), depth);
    default:
      return convert_construct(node, depth);
  }
}

Result<std::optional<Expression>> convert_optional_expression(const Node* node, int depth) {
  if (node == nullptr) return std::nullopt;
  return TRY(convert_expression(node, depth));
}

Result<std::vector<Expression>> convert_expressions(const List* list, int depth) {
  std::vector<Expression> expressions;
  expressions.reserve(list_length(list));
  for (const Node* element : get_elements(list)) {
    expressions.push_back(TRY(convert_expression(element, depth)));
  }
  return expressions;
}

ast::SortDirection convert_sort_direction(SortByDir direction, SortByNulls nulls) {
  const bool is_descending = direction == SORTBY_DESC;
  return {.is_descending = is_descending,
          .are_nulls_first =
              nulls == SORTBY_NULLS_DEFAULT ? is_descending : nulls == SORTBY_NULLS_FIRST};
}

Result<std::vector<ast::SortItem>> convert_sort_items(const List* list, int depth) {
  std::vector<ast::SortItem> items;
  for (const SortBy* item : get_elements<SortBy>(list)) {
    if (item->sortby_dir == SORTBY_USING) {
      return make_unsupported_error("ORDER BY ... USING", item->location);
    }
    items.push_back({TRY(convert_expression(item->node, depth)),
                     convert_sort_direction(item->sortby_dir, item->sortby_nulls)});
  }
  return items;
}

Result<ast::WindowDefinition> convert_window(const WindowDef& window, int depth) {
  const auto has_option = [&](unsigned option) {
    return (static_cast<unsigned>(window.frameOptions) & option) != 0;
  };
  if (has_option(FRAMEOPTION_GROUPS)) {
    return make_unsupported_error("a GROUPS frame", window.location);
  }
  if (has_option(FRAMEOPTION_EXCLUSION)) {
    return make_unsupported_error("frame exclusion", window.location);
  }
  if (has_option(FRAMEOPTION_RANGE) &&
      (window.startOffset != nullptr || window.endOffset != nullptr)) {
    return make_unsupported_error("a RANGE frame with an offset", window.location);
  }
  const auto convert_bound = [&](unsigned current_row, unsigned preceding,
                                 const Node* offset) -> Result<ast::FrameBound> {
    using Kind = ast::FrameBound::Kind;
    if (offset == nullptr) {
      return ast::FrameBound{.kind =
                                 has_option(current_row) ? Kind::kCurrentRow : Kind::kUnbounded};
    }
    return ast::FrameBound{.kind = has_option(preceding) ? Kind::kPreceding : Kind::kFollowing,
                           .offset = TRY(convert_expression(offset, depth))};
  };
  ast::WindowDefinition result{.name = copy_string(window.name),
                               .base_name = copy_string(window.refname),
                               .has_frame = has_option(FRAMEOPTION_NONDEFAULT),
                               .counts_rows = has_option(FRAMEOPTION_ROWS)};
  result.partition_by = TRY(convert_expressions(window.partitionClause, depth));
  result.order_by = TRY(convert_sort_items(window.orderClause, depth));
  result.start = TRY(convert_bound(FRAMEOPTION_START_CURRENT_ROW,
                                   FRAMEOPTION_START_OFFSET_PRECEDING, window.startOffset));
  result.end = TRY(convert_bound(FRAMEOPTION_END_CURRENT_ROW, FRAMEOPTION_END_OFFSET_PRECEDING,
                                 window.endOffset));
  return result;
}

}  // namespace quorate
