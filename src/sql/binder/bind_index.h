#pragma once

#include <vector>

#include "sql/binder/statement_state.h"
#include "sql/parser/ast.h"

namespace quorate::binder {

// Column i of table is slot first_slot + i. If a query can compute other values than index stores,
// because of a session setting, the predicate of the result is false, so that no scan uses index.
Result<plan::BoundIndex> bind_index(StatementContext& context, const TableSchema& table,
                                    const IndexSchema& index, Slot first_slot);

// Returns the unique indexes of table that the target of an ON CONFLICT clause selects.
Result<std::vector<const IndexSchema*>> find_arbiters(StatementContext& context,
                                                      const TableSchema& table,
                                                      const std::string& alias,
                                                      const ast::OnConflict& syntax);

}  // namespace quorate::binder
