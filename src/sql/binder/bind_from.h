#pragma once

#include <optional>
#include <span>
#include <vector>

#include "sql/binder/bind_query.h"

namespace quorate::binder {

struct LockRequest {
  std::span<const ast::LockingClause> clauses;
  // See QueryOptions::inherited_lock.
  std::optional<RowLock> inherited_lock;
};

// A FROM clause or a part of one.
struct BoundFrom {
  Node root;
  std::vector<ScopeTable> tables;
  // The slots below this one belong to other parts of the statement.
  Slot first_slot = 0;
  std::vector<plan::LockedTable> locked_tables;
  // Whether the LockRequest applies to any item.
  bool is_locked = false;
};

// Without items, the result is one row without columns.
Result<BoundFrom> bind_from_clause(StatementState& state, const Scope& outer,
                                   std::span<const ast::FromItem> items,
                                   const LockRequest& lock_request = {});

Result<BoundFrom> make_table_scan(StatementState& state, const TableSchema& stored_table,
                                  std::string name, bool is_only);
Result<BoundFrom> make_derived_table(StatementState& state, BoundQuery query, std::string name);

// Has no condition yet.
Result<BoundFrom> make_cross_join(BoundFrom left, BoundFrom right);

// Applies the column names of alias.
Result<void> rename_columns(const ast::Alias& alias, std::vector<ScopeColumn>& columns);

}  // namespace quorate::binder
