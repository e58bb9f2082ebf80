#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sql/binder/scope.h"
#include "sql/binder/statement_state.h"
#include "sql/parser/ast.h"

namespace quorate::binder {

struct OutputColumn {
  std::string name;
  // A literal or parameter can still be untyped, so that INSERT and UNION can choose its type.
  Expression value;
};

struct BoundQuery {
  Node root;
  std::vector<OutputColumn> columns;
  // The slots below this one belong to other queries.
  Slot first_slot = 0;
  bool returns_rows = true;
};

struct QueryOptions {
  // FOR UPDATE or FOR SHARE of the query that has this one in its FROM clause.
  std::optional<RowLock> inherited_lock;
  // Only the statement itself can have INSERT, UPDATE or DELETE in its WITH clause.
  bool is_statement = false;
};

Result<BoundQuery> bind_query(StatementState& state, const Scope& outer, const ast::Query& query,
                              const QueryOptions& options = {});

// Gives every column a type.
Result<plan::Query> finish_query(StatementState& state, BoundQuery query);

// Makes value a reference to a slot from first_slot on, adding an assignment if it is not one yet.
Slot assign_slot(StatementState& state, Expression& value, Slot first_slot,
                 std::vector<plan::Assignment>& assignments);

// Makes query write its columns to the consecutive slots from first_slot on.
Node project_columns(BoundQuery query, Slot first_slot);

// Combines two queries whose columns are not yet converted to a common type.
Result<BoundQuery> make_set_operation(StatementState& state, const ast::SetOperation& syntax,
                                      BoundQuery left, BoundQuery right);

// Returns the columns of a query whose values are all slot references.
std::vector<plan::Column> list_slot_columns(const BoundQuery& query);

// Fails unless the rows have equal lengths.
Result<void> check_row_lengths(const ast::Values& values);

}  // namespace quorate::binder
