#include <algorithm>

#include "sql/parser/convert.h"
#include "sql/parser/keyword_list.h"

namespace quorate {
namespace {

// Every stage uses several stack frames for a query, so one counts as this many expression levels.
constexpr int kSubqueryDepth = 4;

ast::Alias convert_alias(const Alias* alias) {
  if (alias == nullptr) return {};
  return {.name = alias->aliasname, .column_names = convert_strings(alias->colnames)};
}

Result<ast::FromItem> convert_from_item(const Node* node, int depth);

Result<ast::FromItem> convert_join(const JoinExpr& node, int depth) {
  if (node.join_using_alias != nullptr) return make_unsupported_error("an alias of USING");
  ast::Join join{.using_columns = convert_strings(node.usingClause), .is_natural = node.isNatural};
  if (node.jointype == JOIN_LEFT) join.kind = ast::JoinKind::kLeft;
  if (node.jointype == JOIN_RIGHT) join.kind = ast::JoinKind::kRight;
  if (node.jointype == JOIN_FULL) join.kind = ast::JoinKind::kFull;
  join.inputs.push_back(TRY(convert_from_item(node.larg, depth)));
  join.inputs.push_back(TRY(convert_from_item(node.rarg, depth)));
  join.condition = TRY(convert_optional_expression(node.quals, depth));
  return ast::FromItem{std::move(join), convert_alias(node.alias)};
}

// Returns whether expression calls a function that is a system view here.
bool is_view_call(const ast::Expression& expression) {
  const auto* call = std::get_if<ast::FunctionCall>(&expression.node);
  return call != nullptr && expression.operands.empty() &&
         (call->name.name == kKeywordsViewName || call->name.name == "pg_available_extensions") &&
         (call->name.schema.empty() || call->name.schema == "pg_catalog");
}

Result<ast::FromItem> convert_table_function(const RangeFunction& node, int depth) {
  ast::TableFunction function{.has_ordinality = node.ordinality};
  // Each element is a call and its column definition list.
  for (const List* element : get_elements<List>(node.functions)) {
    const auto parts = get_elements(element);
    const List* definitions = parts[1] != nullptr ? &cast_node<List>(parts[1]) : node.coldeflist;
    if (definitions != nullptr && list_length(node.functions) > 1)
      return make_unsupported_error("a column definition list beside other functions");
    for (const ColumnDef* column : get_elements<ColumnDef>(definitions)) {
      if (column->collClause != nullptr)
        return make_unsupported_error("COLLATE in a column definition list", column->location);
      function.columns.push_back({column->colname, TRY(convert_type_name(*column->typeName))});
    }
    function.calls.push_back(TRY(convert_expression(parts[0], depth)));
  }
  if (node.coldeflist != nullptr && node.ordinality)
    return make_syntax_error("WITH ORDINALITY needs the column definition list in ROWS FROM", -1);
  if (function.calls.size() == 1 && !node.ordinality && is_view_call(function.calls.front())) {
    return ast::FromItem{
        ast::QualifiedName{"pg_catalog",
                           std::get<ast::FunctionCall>(function.calls.front().node).name.name},
        convert_alias(node.alias)};
  }
  return ast::FromItem{std::move(function), convert_alias(node.alias)};
}

Result<ast::FromItem> convert_from_item(const Node* node, int depth) {
  TRY(check_depth(++depth));
  switch (get_tag(node)) {
    case T_RangeVar: {
      const auto& relation = cast_node<RangeVar>(node);
      return ast::FromItem{TRY(convert_table_name(relation)), convert_alias(relation.alias)};
    }
    case T_RangeSubselect: {
      const auto& derived = cast_node<RangeSubselect>(node);
      return ast::FromItem{
          ast::DerivedTable{TRY(convert_query(derived.subquery, depth)), derived.lateral},
          convert_alias(derived.alias)};
    }
    case T_JoinExpr:
      return convert_join(cast_node<JoinExpr>(node), depth);
    case T_RangeFunction:
      return convert_table_function(cast_node<RangeFunction>(node), depth);
    case T_RangeTableSample:
      return make_unsupported_error("TABLESAMPLE");
    default:
      return make_unsupported_error("XMLTABLE");
  }
}

Result<std::vector<ast::FromItem>> convert_from_clause(const List* list, int depth) {
  std::vector<ast::FromItem> items;
  for (const Node* node : get_elements(list)) {
    items.push_back(TRY(convert_from_item(node, depth)));
  }
  return items;
}

Result<std::vector<ast::SelectItem>> convert_select_items(const List* list, int depth) {
  std::vector<ast::SelectItem> items;
  items.reserve(list_length(list));
  for (const ResTarget* target : get_elements<ResTarget>(list)) {
    items.push_back({TRY(convert_expression(target->val, depth)), copy_string(target->name)});
  }
  return items;
}

Result<void> convert_with_clause(const WithClause* clause, ast::Query& query, int depth) {
  if (clause == nullptr) return {};
  query.is_recursive = clause->recursive;
  for (const CommonTableExpr* table : get_elements<CommonTableExpr>(clause->ctes)) {
    if (table->search_clause != nullptr || table->cycle_clause != nullptr) {
      return make_unsupported_error("SEARCH or CYCLE", table->location);
    }
    if (get_tag(table->ctequery) == T_MergeStmt)
      return make_unsupported_error("MERGE in WITH", table->location);
    query.with.push_back({.alias = {table->ctename, convert_strings(table->aliascolnames)},
                          .query = TRY(convert_query(table->ctequery, depth)),
                          .is_materialized = table->ctematerialized == CTEMaterializeAlways,
                          .position = get_position(table->location)});
  }
  return {};
}

Result<ast::LockingClause> convert_locking_clause(const LockingClause& clause) {
  ast::LockingClause result;
  if (clause.strength < LCS_FORNOKEYUPDATE) result.lock.mode = ReadMode::kValidated;
  result.lock.locks_keys = clause.strength == LCS_FORUPDATE;
  result.lock.is_key_share = clause.strength == LCS_FORKEYSHARE;
  if (clause.waitPolicy == LockWaitSkip) result.lock.policy = RowLockPolicy::kSkipLocked;
  if (clause.waitPolicy == LockWaitError) result.lock.policy = RowLockPolicy::kNoWait;
  for (const RangeVar* relation : get_elements<RangeVar>(clause.lockedRels)) {
    result.tables.push_back(TRY(convert_table_name(*relation)));
  }
  return result;
}

Result<void> convert_select_core(const SelectStmt& node, ast::Select& select, int depth) {
  if (node.intoClause != nullptr) return make_unsupported_error("SELECT INTO");
  // Plain DISTINCT is a list of one null element.
  select.is_distinct =
      node.distinctClause != nullptr && get_elements(node.distinctClause)[0] == nullptr;
  if (!select.is_distinct) {
    select.distinct_on = TRY(convert_expressions(node.distinctClause, depth));
  }
  select.items = TRY(convert_select_items(node.targetList, depth));
  select.from = TRY(convert_from_clause(node.fromClause, depth));
  select.where = TRY(convert_optional_expression(node.whereClause, depth));
  TRY(convert_group_by(node, select, depth));
  select.having = TRY(convert_optional_expression(node.havingClause, depth));
  for (const WindowDef* window : get_elements<WindowDef>(node.windowClause)) {
    select.windows.push_back(TRY(convert_window(*window, depth)));
  }
  return {};
}

Result<ast::QueryPointer> convert_query_node(const void* node, int depth);

Result<void> convert_set_operation(const SelectStmt& node, ast::SetOperation& operation,
                                   int depth) {
  if (node.op == SETOP_INTERSECT) operation.set_operator = ast::SetOperator::kIntersect;
  if (node.op == SETOP_EXCEPT) operation.set_operator = ast::SetOperator::kExcept;
  operation.is_all = node.all;
  operation.left = TRY(convert_query_node(node.larg, depth + 1));
  operation.right = TRY(convert_query_node(node.rarg, depth + 1));
  return {};
}

Result<void> convert_result_clauses(const SelectStmt& node, ast::Query& query, int depth) {
  if (node.limitOption == kLimitWithTies) return make_unsupported_error("WITH TIES");
  query.order_by = TRY(convert_sort_items(node.sortClause, depth));
  query.limit = TRY(convert_optional_expression(node.limitCount, depth));
  query.offset = TRY(convert_optional_expression(node.limitOffset, depth));
  for (const LockingClause* clause : get_elements<LockingClause>(node.lockingClause)) {
    query.locking.push_back(TRY(convert_locking_clause(*clause)));
  }
  return {};
}

Result<void> convert_select(const SelectStmt& node, ast::Query& query, int depth) {
  TRY(convert_with_clause(node.withClause, query, depth));
  if (node.op != SETOP_NONE) {
    TRY(convert_set_operation(node, query.body.emplace<ast::SetOperation>(), depth));
  } else if (node.valuesLists != nullptr) {
    auto& rows = query.body.emplace<ast::Values>().rows;
    for (const List* row : get_elements<List>(node.valuesLists)) {
      rows.push_back(TRY(convert_expressions(row, depth)));
    }
  } else {
    TRY(convert_select_core(node, query.body.emplace<ast::Select>(), depth));
  }
  return convert_result_clauses(node, query, depth);
}

Result<ast::TargetTable> convert_target_table(const RangeVar& relation) {
  return ast::TargetTable{TRY(convert_table_name(relation)), convert_alias(relation.alias).name};
}

Result<ast::ColumnName> convert_target_column(const ResTarget& target) {
  if (target.indirection != nullptr) {
    return make_unsupported_error("assignment to a part of a column", target.location);
  }
  return ast::ColumnName{target.name, get_position(target.location)};
}

bool is_wildcard(const Node* node) {
  const List* steps = nullptr;
  if (get_tag(node) == T_ColumnRef) steps = cast_node<ColumnRef>(node).fields;
  if (get_tag(node) == T_A_Indirection) steps = cast_node<A_Indirection>(node).indirection;
  return steps != nullptr && get_tag(get_elements(steps).back()) == T_A_Star;
}

// The grammar reports `(a, b) = source` as one target per column, each of which refers to source.
Result<void> append_multiple_assignment(ast::ColumnName column, const MultiAssignRef& reference,
                                        std::vector<ast::Assignment>& assignments, int depth) {
  const bool is_row = get_tag(reference.source) == T_RowExpr;
  if (is_row &&
      std::ranges::none_of(get_elements(cast_node<RowExpr>(reference.source).args), is_wildcard)) {
    const auto& row = cast_node<RowExpr>(reference.source);
    if (list_length(row.args) != reference.ncolumns) {
      return make_syntax_error("number of columns does not match number of values", row.location);
    }
    const Node* value = get_elements(row.args)[reference.colno - 1];
    assignments.push_back({{std::move(column)}, TRY(convert_expression(value, depth))});
    return {};
  }
  if (!is_row && (get_tag(reference.source) != T_SubLink ||
                  cast_node<SubLink>(reference.source).subLinkType != EXPR_SUBLINK)) {
    return make_unsupported_error("a multiple-column assignment without a subquery or ROW");
  }
  if (reference.colno == 1) {
    assignments.push_back(
        {.value = TRY(convert_expression(reference.source, depth)), .expands_row = is_row});
  }
  assignments.back().columns.push_back(std::move(column));
  return {};
}

Result<std::vector<ast::Assignment>> convert_assignments(const List* list, int depth) {
  std::vector<ast::Assignment> assignments;
  for (const ResTarget* target : get_elements<ResTarget>(list)) {
    ast::ColumnName column = TRY(convert_target_column(*target));
    if (get_tag(target->val) == T_MultiAssignRef) {
      TRY(append_multiple_assignment(std::move(column), cast_node<MultiAssignRef>(target->val),
                                     assignments, depth));
    } else {
      assignments.push_back({{std::move(column)}, TRY(convert_expression(target->val, depth))});
    }
  }
  return assignments;
}

Result<ast::OnConflict> convert_on_conflict(const OnConflictClause& clause, int depth) {
  ast::OnConflict result;
  if (const InferClause* target = clause.infer; target != nullptr) {
    result.index_predicate = TRY(convert_optional_expression(target->whereClause, depth));
    result.constraint_name = copy_string(target->conname);
    for (const IndexElem* element : get_elements<IndexElem>(target->indexElems)) {
      if (element->collation != nullptr || element->opclass != nullptr) {
        return make_unsupported_error("a collation or operator class in ON CONFLICT",
                                      target->location);
      }
      if (element->name == nullptr) {
        result.keys.push_back(TRY(convert_expression(element->expr, depth)));
      } else {
        result.keys.push_back({.node = ast::ColumnReference{.column = element->name},
                               .position = get_position(target->location)});
      }
    }
  } else if (clause.action == ONCONFLICT_UPDATE) {
    return make_syntax_error("ON CONFLICT DO UPDATE requires columns or a constraint name",
                             clause.location);
  }
  result.assignments = TRY(convert_assignments(clause.targetList, depth));
  result.where = TRY(convert_optional_expression(clause.whereClause, depth));
  return result;
}

Result<ast::Insert> convert_insert_target(const RangeVar& relation, const List* columns,
                                          OverridingKind overriding) {
  using Overriding = ast::Insert::Overriding;
  ast::Insert insert{.table = TRY(convert_target_table(relation))};
  for (const ResTarget* target : get_elements<ResTarget>(columns)) {
    insert.columns.push_back(TRY(convert_target_column(*target)));
  }
  if (overriding == OVERRIDING_SYSTEM_VALUE) insert.overriding = Overriding::kSystemValue;
  if (overriding == OVERRIDING_USER_VALUE) insert.overriding = Overriding::kUserValue;
  return insert;
}

Result<void> convert_insert(const InsertStmt& node, ast::Query& query, int depth) {
  TRY(convert_with_clause(node.withClause, query, depth));
  ast::Insert& insert = query.body.emplace<ast::Insert>();
  insert = TRY(convert_insert_target(*node.relation, node.cols, node.override));
  if (node.selectStmt != nullptr) insert.source = TRY(convert_query(node.selectStmt, depth));
  if (node.onConflictClause != nullptr) {
    insert.on_conflict = TRY(convert_on_conflict(*node.onConflictClause, depth));
  }
  insert.returning = TRY(convert_select_items(node.returningList, depth));
  return {};
}

// Converts the clauses that UPDATE and DELETE have in common.
template <typename Body, typename Statement>
Result<void> convert_searched_statement(const Statement& node, const List* from, ast::Query& query,
                                        int depth) {
  TRY(convert_with_clause(node.withClause, query, depth));
  auto& body = query.body.emplace<Body>();
  body.table = TRY(convert_target_table(*node.relation));
  body.from = TRY(convert_from_clause(from, depth));
  body.where = TRY(convert_optional_expression(node.whereClause, depth));
  body.returning = TRY(convert_select_items(node.returningList, depth));
  return {};
}

Result<void> convert_update(const UpdateStmt& node, ast::Query& query, int depth) {
  TRY(convert_searched_statement<ast::Update>(node, node.fromClause, query, depth));
  std::get<ast::Update>(query.body).assignments = TRY(convert_assignments(node.targetList, depth));
  return {};
}

Result<ast::MergeClause> convert_merge_clause(const MergeWhenClause& node, const RangeVar& relation,
                                              int depth) {
  ast::MergeClause clause{.is_matched = node.matched,
                          .condition = TRY(convert_optional_expression(node.condition, depth))};
  if (node.commandType == CMD_INSERT) {
    ast::Insert insert = TRY(convert_insert_target(relation, node.targetList, node.override));
    if (node.values != nullptr) {
      ast::Values values{.rows = {TRY(convert_expressions(node.values, depth))}};
      insert.source = std::make_shared<const ast::Query>(ast::Query{.body = std::move(values)});
    }
    clause.action = std::move(insert);
  } else if (node.commandType == CMD_UPDATE) {
    clause.action = ast::Update{.table = TRY(convert_target_table(relation)),
                                .assignments = TRY(convert_assignments(node.targetList, depth))};
  } else if (node.commandType == CMD_DELETE) {
    clause.action = ast::Delete{.table = TRY(convert_target_table(relation))};
  }
  return clause;
}

Result<void> convert_merge(const MergeStmt& node, ast::Query& query, int depth) {
  TRY(convert_with_clause(node.withClause, query, depth));
  if (query.is_recursive) return make_syntax_error("MERGE cannot have WITH RECURSIVE", -1);
  ast::Merge& merge = query.body.emplace<ast::Merge>();
  merge.table = TRY(convert_target_table(*node.relation));
  merge.source = TRY(convert_from_item(node.sourceRelation, depth));
  merge.condition = TRY(convert_expression(node.joinCondition, depth));
  // The writer of each clause considers all others, for every partition.
  constexpr std::size_t kMaxClauseCount = 100;
  for (const MergeWhenClause* clause : get_elements<MergeWhenClause>(node.mergeWhenClauses)) {
    if (merge.clauses.size() == kMaxClauseCount) {
      return make_error(ErrorCode::kStatementTooComplex, "MERGE can have at most {} WHEN clauses",
                        kMaxClauseCount);
    }
    if (std::ranges::any_of(merge.clauses, [&](const ast::MergeClause& earlier) {
          return earlier.is_matched == clause->matched && !earlier.condition;
        })) {
      return make_syntax_error("a WHEN clause follows one of its kind that has no condition", -1);
    }
    merge.clauses.push_back(TRY(convert_merge_clause(*clause, *node.relation, depth)));
  }
  return {};
}

Result<ast::QueryPointer> convert_query_node(const void* node, int depth) {
  TRY(check_depth(depth));
  auto query = std::make_shared<ast::Query>();
  switch (get_tag(node)) {
    case T_SelectStmt:
      TRY(convert_select(cast_node<SelectStmt>(node), *query, depth));
      break;
    case T_InsertStmt:
      TRY(convert_insert(cast_node<InsertStmt>(node), *query, depth));
      break;
    case T_UpdateStmt:
      TRY(convert_update(cast_node<UpdateStmt>(node), *query, depth));
      break;
    case T_DeleteStmt: {
      const auto& statement = cast_node<DeleteStmt>(node);
      TRY(convert_searched_statement<ast::Delete>(statement, statement.usingClause, *query, depth));
      break;
    }
    case T_MergeStmt:
      TRY(convert_merge(cast_node<MergeStmt>(node), *query, depth));
      break;
    default:
      return make_unsupported_error("a utility statement in place of a query");
  }
  return query;
}

}  // namespace

Result<ast::QueryPointer> convert_query(const Node* node, int depth) {
  return convert_query_node(node, depth + kSubqueryDepth);
}

}  // namespace quorate
