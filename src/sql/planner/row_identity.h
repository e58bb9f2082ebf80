#pragma once

// The *driving items* of a subquery are the FROM items that it refers to, and those that they refer
// to in turn. The identity of their rows consists of the stored key of each table and the RowNumber
// of each other source. It tells equal rows apart, and does not depend on the order of joins.

#include <span>
#include <vector>

#include "sql/plan/plan.h"

namespace quorate::planner {

struct RowIdentity {
  std::vector<plan::Column> keys;
  // keys determine every outer slot of the subquery, throughout the statement.
  bool is_complete = true;
  // The target of an UPDATE or DELETE is a driving item.
  bool includes_target = false;
};

// Returns the identity of the driving rows of subquery, and adds the RowNumber nodes that it needs.
// sources are the bound trees whose slots subquery can read, the outermost first. A null element
// stands for rows without an identity.
RowIdentity identify_driving_rows(Plan& plan, const plan::Node& subquery,
                                  std::span<plan::Node* const> sources);

// Returns whether no two rows of one run of the planned tree root have the same identity keys.
[[nodiscard]] bool has_unique_identity(const plan::Node& root, std::span<const plan::Column> keys);

}  // namespace quorate::planner
